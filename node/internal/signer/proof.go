package signer

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/crypto"
	cryptoenc "github.com/cometbft/cometbft/crypto/encoding"
	"github.com/cometbft/cometbft/libs/protoio"
	cryptoproto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// Position is a place in consensus at which a key may sign once.
type Position struct {
	Height int64
	Round  int32
	Step   int8
}

// The steps, numbered as in CometBFT's sign-state file.
const (
	stepPropose int8 = iota + 1
	stepPrevote
	stepPrecommit
)

var steps = map[cmtproto.SignedMsgType]int8{
	cmtproto.ProposalType:  stepPropose,
	cmtproto.PrevoteType:   stepPrevote,
	cmtproto.PrecommitType: stepPrecommit,
}

func (p Position) String() string { return fmt.Sprintf("%d/%d/%d", p.Height, p.Round, p.Step) }

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Height, q.Height), cmp.Compare(p.Round, q.Round), cmp.Compare(p.Step, q.Step))
}

func (p Position) after(q Position) bool { return p.compare(q) > 0 }

// address is a validator's consensus address, as a map's key.
type address string

func addressOf(pub crypto.PubKey) address { return address(pub.Address()) }

// key is a public key in its protobuf encoding, so that it can index a map.
type key string

func keyOf(pub crypto.PubKey) (key, error) {
	message, err := cryptoenc.PubKeyToProto(pub)
	if err != nil {
		return "", err
	}
	encoded, err := message.Marshal()
	return key(encoded), err
}

func (k key) decode() (crypto.PubKey, error) {
	var message cryptoproto.PublicKey
	if err := message.Unmarshal([]byte(k)); err != nil {
		return nil, err
	}
	return cryptoenc.PubKeyFromProto(message)
}

// MarshalText keeps JSON from mending bytes that aren't UTF-8.
func (k key) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(k)), nil
}

func (k *key) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	*k = key(decoded)
	return err
}

// A proof shows that a key signed at some position. It can be checked with
// nothing but the key and the chain's id, so also from an empty disk.
type proof struct {
	At        Position
	SignBytes []byte
	Signature []byte
}

func votePosition(vote *cmtproto.Vote) Position {
	return Position{vote.Height, vote.Round, steps[vote.Type]}
}

func proposalPosition(proposal *cmtproto.Proposal) Position {
	return Position{proposal.Height, proposal.Round, stepPropose}
}

func voteProof(chainID string, vote *cmtproto.Vote) proof {
	return proof{votePosition(vote), types.VoteSignBytes(chainID, vote), vote.Signature}
}

func proposalProof(chainID string, proposal *cmtproto.Proposal) proof {
	return proof{proposalPosition(proposal), types.ProposalSignBytes(chainID, proposal), proposal.Signature}
}

// vote rebuilds what was signed, but for the voter's index. It is nil if that was no vote.
func (p proof) vote(voter types.Address) *cmtproto.Vote {
	var signed cmtproto.CanonicalVote
	if p.At.Step <= stepPropose || protoio.UnmarshalDelimited(p.SignBytes, &signed) != nil {
		return nil
	}
	return &cmtproto.Vote{
		Type: signed.Type, Height: p.At.Height, Round: p.At.Round, BlockID: blockIDOf(signed.BlockID), Timestamp: signed.Timestamp,
		ValidatorAddress: voter, Signature: p.Signature,
	}
}

// proposal is nil if what was signed was none.
func (p proof) proposal() *cmtproto.Proposal {
	var signed cmtproto.CanonicalProposal
	if p.At.Step != stepPropose || protoio.UnmarshalDelimited(p.SignBytes, &signed) != nil {
		return nil
	}
	return &cmtproto.Proposal{
		Type: signed.Type, Height: p.At.Height, Round: p.At.Round, PolRound: int32(signed.POLRound), // signers write 32 bits
		BlockID: blockIDOf(signed.BlockID), Timestamp: signed.Timestamp,
	}
}

func blockIDOf(signed *cmtproto.CanonicalBlockID) cmtproto.BlockID {
	if signed == nil {
		return cmtproto.BlockID{}
	}
	return cmtproto.BlockID{Hash: signed.Hash, PartSetHeader: cmtproto.PartSetHeader(signed.PartSetHeader)}
}

// time is that of the vote or the proposal, or zero for neither.
func (p proof) time() time.Time {
	if vote := p.vote(nil); vote != nil {
		return vote.Timestamp
	}
	return p.proposal().GetTimestamp()
}

func (p proof) verify(chainID string, pub crypto.PubKey) error {
	signedChain, signedAt, err := parseSignBytes(p.SignBytes)
	switch {
	case err != nil:
		return err
	case signedChain != chainID:
		return fmt.Errorf("signed for chain %q", signedChain)
	case signedAt != p.At:
		return fmt.Errorf("signed at %s, not at %s", signedAt, p.At)
	case !pub.VerifySignature(p.SignBytes, p.Signature):
		return errors.New("wrong signature")
	}
	return nil
}

func parseSignBytes(signBytes []byte) (chainID string, at Position, err error) {
	var vote cmtproto.CanonicalVote
	if protoio.UnmarshalDelimited(signBytes, &vote) == nil && steps[vote.Type] > stepPropose {
		return vote.ChainID, Position{vote.Height, int32(vote.Round), steps[vote.Type]}, nil // signers write 32 bits
	}
	var proposal cmtproto.CanonicalProposal
	if protoio.UnmarshalDelimited(signBytes, &proposal) == nil && steps[proposal.Type] == stepPropose {
		return proposal.ChainID, Position{proposal.Height, int32(proposal.Round), stepPropose}, nil
	}
	return "", Position{}, errors.New("neither a vote nor a proposal")
}
