package keeper

import (
	"cmp"
	"context"
	"errors"

	"cosmossdk.io/core/comet"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// DoubleVote reports two conflicting votes. It is free, so a past set is worked out for no stranger, unless the key is nowhere else.
func (k *Keeper) DoubleVote(goCtx context.Context, msg *types.MsgDoubleVote) (*types.MsgDoubleVoteResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	a, b, err := msg.Votes()
	if err != nil {
		return nil, err
	}
	offender := types.AddressOf(a.ValidatorAddress)
	key, err := k.keyOfAnySigner(ctx, offender, a.Height)
	if err != nil {
		return nil, err
	}
	for _, vote := range []*cmttypes.Vote{a, b} {
		if !key.VerifySignature(cmttypes.VoteSignBytes(ctx.ChainID(), vote.ToProto()), vote.Signature) {
			return nil, types.ErrEvidence.Wrapf("%s did not sign both votes for this chain", consAddress(offender))
		}
	}
	signed := a.Timestamp
	if b.Timestamp.After(signed) {
		signed = b.Timestamp
	}
	at, err := k.dateOffence(ctx, a.Height, signed)
	if err != nil {
		return nil, err
	}
	c, err := k.chargeOf(ctx, offender[:], at.Height)
	if err != nil {
		return nil, err
	}
	if news, err := k.isNews(ctx, c, at.Height); !news || err != nil {
		return nil, cmp.Or(err, errNoNews)
	}
	set, err := k.setAt(ctx, at.Height)
	if err != nil {
		return nil, err
	}
	seat := set.Only(handoff.AddressSet{offender: true})
	if len(seat) == 0 {
		return nil, types.ErrEvidence.Wrapf("%s was no validator at height %d", consAddress(offender), at.Height)
	}
	evidence := cmttypes.DuplicateVoteEvidence{VoteA: a, VoteB: b, ValidatorPower: seat.Total(), TotalVotingPower: set.Total(), Timestamp: at.Time}
	return &types.MsgDoubleVoteResponse{}, errors.Join(k.report(ctx, comet.DuplicateVote, at, set, seat.Addresses()), k.doubleVotes.Set(ctx, c, evidence.Bytes()))
}

func (q queries) DoubleVotes(ctx context.Context, _ *types.QueryDoubleVotesRequest) (*types.QueryDoubleVotesResponse, error) {
	evidence, err := stored.Values(ctx, q.doubleVotes)
	return &types.QueryDoubleVotesResponse{Evidence: evidence}, err
}

type verifier interface {
	VerifySignature(message, signature []byte) bool
}

// keyOfAnySigner finds the key of a validator, past or present. Those that left while staking was in power are known to x/slashing,
// unless they were rotated away from: then only the set of the offence's height has them.
func (k *Keeper) keyOfAnySigner(ctx sdk.Context, address handoff.Address, height int64) (verifier, error) {
	if former, err := stored.OrNil(k.former.Get(ctx, address[:])); err != nil {
		return nil, err
	} else if former != nil {
		return former.PubKey.Parse()
	}
	if k.slashing != nil && k.slashing.HasValidatorSigningInfo(ctx, address[:]) {
		if key, err := k.slashing.GetPubkey(ctx, address[:]); err == nil {
			return key, nil
		}
	}
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return nil, err
	}
	set := types.SetOf(activeSet.Validators)
	if !set.Has(address) && k.ownStaking != nil && k.ownStaking.Knows(ctx, address[:]) {
		if set, err = k.setAt(ctx, height); err != nil {
			return nil, err
		}
	}
	for _, m := range set.Only(handoff.AddressSet{address: true}) {
		return types.KeyOf(m).Parse()
	}
	return nil, types.ErrEvidence.Wrapf("the chain knows no validator %s", consAddress(address))
}
