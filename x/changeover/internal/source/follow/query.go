package follow

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/follow/types"
	"example.org/changeover/x/changeover/internal/stored"
	changeover "example.org/changeover/x/changeover/types"
)

var _ types.QueryServer = (*Keeper)(nil)

// Following describes the provider in power, and that of a pending plan.
func (k *Keeper) Following(goCtx context.Context, _ *types.QueryFollowingRequest) (*types.QueryFollowingResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	seatings, err := k.allSeatings(ctx)
	if err != nil {
		return nil, err
	}
	answer := &types.QueryFollowingResponse{Following: make([]types.Following, len(seatings))}
	for i, seating := range seatings {
		if answer.Following[i], err = k.describe(ctx, seating); err != nil {
			return nil, err
		}
	}
	return answer, nil
}

func (k *Keeper) describe(ctx sdk.Context, s types.Seating) (f types.Following, _ error) {
	p, err := k.proofsOf(ctx, s.Terms)
	if err != nil {
		return f, err
	}
	ctx, _ = ctx.CacheContext()
	convicted, err := k.payroll.Convicted(ctx)
	for _, offender := range convicted.Sorted() { // in memory, for a height before version 5
		err = errors.Join(err, k.Bar(ctx, offender))
	}
	err = errors.Join(err, k.readEntries(ctx, p))
	bars, unread := k.barsOn(ctx, p)
	if err = errors.Join(err, unread); err != nil {
		return f, err
	}
	optIns := map[string]types.OptIn{}
	for operator, entry := range p.entries {
		optIns[operator] = types.OptIn{Entry: &entry}
	}
	for _, entry := range p.waiting {
		optIns[entry.Operator] = types.OptIn{Entry: optIns[entry.Operator].Entry, Waiting: &entry}
	}
	f = types.Following{Terms: s.Terms, InPower: s.InPower, Approved: s.Approved, Provider: p.Provider, TotalPower: p.Set.Total(), Trouble: s.Trouble}
	seats, admits, powers := changeover.SetOf(s.Seats), s.Terms.Admission(), p.Set.Powers()
	for _, operator := range slices.Sorted(maps.Keys(optIns)) {
		o := optIns[operator]
		if tag := cmp.Or(o.Entry, o.Waiting).Tag; tag != "" { // or it opts out of an entry that never counted, or has lapsed
			if o.Listing, err = k.listings.Get(ctx, tag); err != nil {
				return f, err
			}
		}
		seat, seated := seats.Find(addressOf(o.Listing.PubKey))
		o.Operator, o.ProviderPower, o.SeatPower = operator, o.Entry.Weight(powers[string(o.Entry.GetKeyHash())]), seat.Power
		o.Outdated = p.ownership(operator).renewable(*o.Newest(), p.Newest())
		switch {
		case bars.operators[accountOf(operator)]:
			o.Standing = types.StandingBarred
		case bars.resigned[addressOf(o.Listing.PubKey)]:
			o.Standing = types.StandingResigned
		case !admits(operator):
			o.Standing = types.StandingDenied
		case o.ProviderPower == 0:
			o.Standing = types.StandingWaiting
		case seated:
			o.Standing, f.SeatedPower = types.StandingSeated, f.SeatedPower+o.ProviderPower
		default:
			o.Standing = types.StandingCandidate
		}
		f.OptIns = append(f.OptIns, o)
	}
	return f, nil
}

// Listing gives any listing that was ever proven.
func (k *Keeper) Listing(ctx context.Context, request *types.QueryListingRequest) (*types.QueryListingResponse, error) {
	listing, err := stored.OrNil(k.listings.Get(sdk.UnwrapSDKContext(ctx), request.GetTag()))
	return &types.QueryListingResponse{Listing: listing}, err
}
