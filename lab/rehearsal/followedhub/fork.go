package followedhub

import (
	"context"
	"errors"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/followed"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/rehearsal/internal/waiting"
	"example.org/changeover/lab/rehearsal/layout"
	followtypes "example.org/changeover/x/changeover/follow/types"
)

// fork has validators of the hub sign a second header for its newest height, which makes the smallest of them the largest by far.
// They give it to the chain's client, and prove that set by it if no other is waiting. The hub's own nodes never see it.
func (h Hub) fork(ctx context.Context, signers []*layout.Process) error {
	end := h.Chains.HubLink.A
	return waiting.Poll(ctx, 250*time.Millisecond, func() (bool, error) {
		client, err := end.Chain.Client(ctx, end.ClientID)
		if err == nil && client.Frozen() { // an earlier try got through
			return true, nil
		}
		var msgs []sdk.Msg
		if err == nil {
			msgs, err = h.forgery(ctx, client, signers)
		}
		if err == nil {
			_, err = end.Sender.Submit(ctx, msgs...)
		}
		if err == nil && len(msgs) > 1 {
			h.Narrator.Say("the chain has taken a forged set of the hub, which now waits")
		}
		if errors.Is(err, errTooFewForgers) {
			return false, err
		}
		return err == nil, nil // a courier may have come between
	})
}

var errTooFewForgers = errors.New("a fork takes over two-thirds of the hub's power")

func (h Hub) forgery(ctx context.Context, client *ibcclient.Client, signers []*layout.Process) ([]sdk.Msg, error) {
	plan, follows, unasked := h.following(ctx)
	trust, untrusted := client.Trust(ctx, h.Chains.Hub)
	tip, err := h.Chains.Hub.Tip(ctx)
	if err := errors.Join(err, unasked, untrusted); err != nil {
		return nil, err
	}
	members := tip.ValidatorSet.Copy().Validators
	for _, member := range members {
		member.VotingPower = 1
	}
	members[len(members)-1].VotingPower += tip.ValidatorSet.TotalVotingPower() - int64(len(members)) // the total must stay that of its staking
	next, header := cmttypes.NewValidatorSet(members), *tip.Header
	header.NextValidatorsHash = next.Hash()
	forged, err := signedBy(signers, &header, tip)
	if err != nil {
		return nil, err
	}
	payer := h.Chains.HubLink.A.Sender.Address()
	update, err := ibcclient.Hop{From: trust, To: forged}.Update(client.ID, payer)
	if err != nil || !follows || plan.Provider.Waiting != nil {
		return []sdk.Msg{update}, err
	}
	proof, err := followed.Prover{Provider: h.Chains.Hub, At: tip, ClientID: client.ID, Signer: payer}.Set(ctx)
	if err != nil {
		return nil, err
	}
	proof.Validators = followtypes.ProviderValidators(next)
	return []sdk.Msg{update, proof}, nil
}

// signedBy commits a header in place of a true block, in the same round.
func signedBy(signers []*layout.Process, header *cmttypes.Header, replaced *cmttypes.LightBlock) (*cmttypes.LightBlock, error) {
	set := replaced.ValidatorSet
	commit := &cmttypes.Commit{Height: header.Height, Round: replaced.Commit.Round, BlockID: replaced.Commit.BlockID}
	commit.BlockID.Hash = header.Hash()
	for range set.Validators {
		commit.Signatures = append(commit.Signatures, cmttypes.NewCommitSigAbsent())
	}
	for _, signer := range signers {
		key := signer.ConsensusKey()
		vote := cmttypes.Vote{
			Type: cmtproto.PrecommitType, Height: commit.Height, Round: commit.Round, BlockID: commit.BlockID,
			Timestamp: header.Time, ValidatorAddress: key.PubKey().Address(),
		}
		var err error
		if vote.Signature, err = key.Sign(cmttypes.VoteSignBytes(header.ChainID, vote.ToProto())); err != nil {
			return nil, err
		}
		if i, _ := set.GetByAddress(vote.ValidatorAddress); i >= 0 {
			commit.Signatures[i] = vote.CommitSig()
		}
	}
	if set.VerifyCommitLight(header.ChainID, commit.BlockID, commit.Height, commit) != nil {
		return nil, errTooFewForgers
	}
	return &cmttypes.LightBlock{SignedHeader: &cmttypes.SignedHeader{Header: header, Commit: commit}, ValidatorSet: set}, nil
}
