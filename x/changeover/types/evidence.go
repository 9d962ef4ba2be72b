package types

import (
	"bytes"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// longestDoubleVote holds two votes by a key of any type that the module seats, and keeps the transaction as short as a heartbeat's.
const longestDoubleVote = 700

// NewMsgDoubleVote keeps only what the offender signed, so all variants of a piece of evidence give the same message.
func NewMsgDoubleVote(evidence *cmttypes.DuplicateVoteEvidence) (*MsgDoubleVote, error) {
	if err := evidence.ValidateBasic(); err != nil {
		return nil, ErrEvidence.Wrap(err.Error())
	}
	signed := func(v *cmttypes.Vote) *cmtproto.Vote {
		return &cmtproto.Vote{
			Type: v.Type, Height: v.Height, Round: v.Round, BlockID: v.BlockID.ToProto(), Timestamp: v.Timestamp,
			ValidatorAddress: v.ValidatorAddress, Signature: v.Signature,
		}
	}
	encoded, err := (&cmtproto.DuplicateVoteEvidence{VoteA: signed(evidence.VoteA), VoteB: signed(evidence.VoteB)}).Marshal()
	return &MsgDoubleVote{Validator: sdk.AccAddress(evidence.VoteA.ValidatorAddress).String(), Evidence: encoded}, err
}

// Votes checks that the two conflict, and no signature.
func (m *MsgDoubleVote) Votes() (a, b *cmttypes.Vote, _ error) {
	if len(m.Evidence) > longestDoubleVote { // nobody pays for its size
		return nil, nil, ErrEvidence.Wrapf("two votes of %d bytes", len(m.Evidence))
	}
	var message cmtproto.DuplicateVoteEvidence
	if err := message.Unmarshal(m.Evidence); err != nil {
		return nil, nil, ErrEvidence.Wrap(err.Error())
	}
	evidence, err := cmttypes.DuplicateVoteEvidenceFromProto(&message) // which requires votes for two blocks
	if err != nil {
		return nil, nil, ErrEvidence.Wrap(err.Error())
	}
	switch a, b = evidence.VoteA, evidence.VoteB; {
	case a.Height != b.Height || a.Round != b.Round || a.Type != b.Type || a.BlockID.Equals(b.BlockID):
		return nil, nil, ErrEvidence.Wrap("the votes are not for two blocks in one step of one round")
	case !bytes.Equal(a.ValidatorAddress, b.ValidatorAddress) || sdk.AccAddress(a.ValidatorAddress).String() != m.Validator:
		return nil, nil, ErrEvidence.Wrap("the votes are not both of the validator that it names")
	}
	return a, b, nil
}

// ValidateBasic is [MsgDoubleVote.Votes].
func (m *MsgDoubleVote) ValidateBasic() error {
	_, _, err := m.Votes()
	return err
}

// NewMsgForgedHeader is given the chain's own header of the forged one's height, or nil if there is none yet.
func NewMsgForgedHeader(signer string, evidence *cmttypes.LightClientAttackEvidence, own *cmttypes.SignedHeader) (*MsgForgedHeader, error) {
	msg := &MsgForgedHeader{Signer: signer, CommonHeight: evidence.CommonHeight}
	forged, err := evidence.ConflictingBlock.ToProto()
	if err == nil {
		msg.Forged, err = forged.Marshal()
	}
	if err == nil && own != nil {
		msg.TrueHeader, err = own.ToProto().Marshal()
	}
	return msg, err
}

// Headers checks that each is of this chain and has a commit for itself, and no signature. own is nil if the message has none.
func (m *MsgForgedHeader) Headers(chainID string) (forged *cmttypes.LightBlock, own *cmttypes.SignedHeader, err error) {
	var message cmtproto.LightBlock
	if err = message.Unmarshal(m.Forged); err == nil {
		forged, err = cmttypes.LightBlockFromProto(&message)
	}
	if err == nil {
		err = forged.ValidateBasic(chainID)
	}
	if err != nil {
		return nil, nil, ErrEvidence.Wrapf("the forged header: %s", err)
	}
	if len(m.TrueHeader) > 0 {
		if own, err = ParseSignedHeader(m.TrueHeader); err != nil {
			return nil, nil, err
		}
	}
	switch {
	case m.CommonHeight < 1 || m.CommonHeight > forged.Height:
		return nil, nil, ErrEvidence.Wrapf("a common height of %d, for a header of height %d", m.CommonHeight, forged.Height)
	case own != nil && (own.ChainID != chainID || own.Height != forged.Height):
		return nil, nil, ErrEvidence.Wrapf("the true header is not block %d of %s", forged.Height, chainID)
	}
	return forged, own, nil
}
