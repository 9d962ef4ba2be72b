package keeper

import (
	"context"
	"errors"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// StakersShare is a query of its own because x/mint's and x/distribution's answers must stay true:
// proposals are drafted from them, so a community tax that included the pay would become the real one.
func (q queries) StakersShare(goCtx context.Context, _ *types.QueryStakersShareRequest) (*types.QueryStakersShareResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	seats, terms, seatsErr := q.Seats(ctx)
	history, err := q.historySince(ctx, ctx.BlockHeight())
	if err = errors.Join(err, seatsErr); err != nil {
		return nil, err
	}
	inPower, _ := history.InPowerAt(ctx.BlockHeight() + updateDelay)
	paid, seatsErr := q.seatsPaid(ctx, inPower.Overlap)
	who, err := q.Identities(ctx, terms)
	if err = errors.Join(err, seatsErr); err != nil {
		return nil, err
	}
	for _, seat := range seats {
		if paid.Signers.Denominator += seat.Power; who[seat.Address].Payee != "" && seat.SilentSince == 0 {
			paid.Signers.Numerator += seat.Power
		}
	}
	return &types.QueryStakersShareResponse{Share: types.CutsOf(inPower.Rules(), terms).LeftToStakers(paid).String()}, nil
}

// seatsPaid counts the seats of an overlap that sign, and that get their share of the inflation.
func (q queries) seatsPaid(ctx sdk.Context, overlap *types.Overlap) (paid types.Earners, _ error) {
	activeSet, activeErr := q.activeSet.Get(ctx)
	silences, err := readBlockInfos(ctx, q.overlapSilences)
	if err = errors.Join(err, activeErr); err != nil || !overlap.Running() || activeSet.Scale <= 1 {
		return paid, err
	}
	seated := types.SetOf(activeSet.Validators)
	for _, seat := range overlap.Seats {
		m, _ := seated.Find(seat.Member().Address)
		if m.Power != 1 {
			continue
		}
		paid.Seats.Denominator++
		source, unknown := q.sourceNamed(ctx, seat.Source, seat.HandoffHeight)
		if _, silent := silences[m.Address]; silent || unknown != nil { // a release may lack a source that the chain has left
			continue
		}
		if _, staked := source.(types.Staked); staked {
			paid.Seats.Numerator++
			paid.StakedSeats.Numerator++
		} else if earns, err := q.earnsInflation(ctx, source, m.Address[:]); err != nil {
			return paid, err
		} else if earns {
			paid.Seats.Numerator++
		}
	}
	paid.StakedSeats.Denominator = paid.Seats.Denominator
	return paid, nil
}

// earnsInflation is for a voter that has no stake here.
func (q queries) earnsInflation(ctx sdk.Context, source types.Source, voter []byte) (bool, error) {
	if _, limited := source.(types.PaidInSome); limited && q.ownStaking != nil {
		minted, _, coinErr := q.ownStaking.Coin(ctx)
		pay, err := payable(ctx, source, sdk.Coins{{Denom: minted}})
		return len(pay) > 0, errors.Join(coinErr, err)
	}
	who, err := identitiesOf(ctx.WithVoteInfos([]abci.VoteInfo{{Validator: abci.Validator{Address: voter}}}), source)
	return who[types.AddressOf(voter)].Payee != "", err
}
