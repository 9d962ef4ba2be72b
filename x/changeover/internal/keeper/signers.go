package keeper

import (
	"cmp"
	"context"
	"errors"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// A Seat is a member of the active set, and its attendance.
type Seat struct {
	handoff.Member
	// Since is its first height, and SilentSince is as in [types.Member].
	Since, SilentSince int64
}

// Seats lists the set that CometBFT was last given, and the terms of its source.
func (k *Keeper) Seats(ctx sdk.Context) ([]Seat, types.Terms, error) {
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return nil, nil, err
	}
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return nil, nil, err
	}
	silences, err := readBlockInfos(ctx, k.silences)
	if err != nil {
		return nil, nil, err
	}
	var first int64
	if inPower, changedHands := history.InPowerAt(ctx.BlockHeight() + updateDelay); changedHands {
		first = inPower.HandoffHeight + 1
	}
	var seats []Seat
	for _, m := range withoutEarly(activeSet.Own(), activeSet, history.Latest()) {
		record, err := k.uptime.Of(ctx, m.Address)
		if err != nil {
			return nil, nil, err
		}
		seats = append(seats, Seat{m, max(first, record.SeatedSince), silences[m.Address].Height})
	}
	terms, err := k.termsAt(ctx, history, ctx.BlockHeight()+updateDelay)
	return seats, terms, err
}

// silentFor is how many commits in a row it has missed, as of a block.
func (s Seat) silentFor(height int64) int64 {
	if s.SilentSince == 0 {
		return 0
	}
	return height - s.SilentSince + 1
}

// Identities says who the validators of a source are, as far as it knows.
func (k *Keeper) Identities(ctx sdk.Context, terms types.Terms) (types.Identities, error) {
	source, err := k.sourceOn(terms)
	if err != nil {
		return nil, err
	}
	return identitiesOf(ctx, source)
}

func identitiesOf(ctx sdk.Context, source types.Source) (types.Identities, error) {
	if namer, names := source.(types.Namer); names {
		return namer.Identities(ctx)
	}
	return types.Identities{}, nil
}

func (q queries) Signers(goCtx context.Context, _ *types.QuerySignersRequest) (*types.QuerySignersResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	seats, terms, err := q.Seats(ctx)
	if err != nil {
		return nil, err
	}
	source, err := q.sourceOn(terms)
	if err != nil {
		return nil, err
	}
	who, whoErr := identitiesOf(ctx, source)
	owed, owedErr := q.payroll.Owed(ctx)
	keys, keysErr := q.lists.Predecessors(ctx)
	requests, requestsErr := q.lists.Requests(ctx)
	resignations, resignationsErr := q.resignationsUnder(ctx, source, seats)
	if err := errors.Join(whoErr, owedErr, keysErr, requestsErr, resignationsErr); err != nil {
		return nil, err
	}
	answer := &types.QuerySignersResponse{Height: ctx.BlockHeight(), Source: sdk.MsgTypeURL(terms)}
	for _, seat := range seats {
		identity := who[seat.Address]
		signer := types.Signer{
			Name: identity.Name, Payee: identity.Payee, Operator: identity.Operator, Details: identity.Details, Resignation: resignations[seat.Address].State(),
			Address: consAddress(seat.Address), PubKey: types.KeyOf(seat.Member), Power: seat.Power, SeatedSince: seat.Since, SilentSince: seat.SilentSince,
		}
		if paymaster, pays := source.(types.Paymaster); pays {
			if signer.Owed, err = paymaster.Owed(ctx, identity); err != nil {
				return nil, err
			}
		}
		former := keys.Former(seat.Address)
		for _, address := range former {
			signer.FormerAddresses = append(signer.FormerAddresses, consAddress(address))
		}
		for _, address := range append(former, seat.Address) {
			if err := q.addWork(ctx, &signer, address, owed[address]); err != nil {
				return nil, err
			}
		}
		if i := slices.IndexFunc(requests, func(r types.KeyRotation) bool { return r.Old() == seat.Address }); i >= 0 {
			signer.NextAddress = consAddress(requests[i].New())
		}
		answer.Signers = append(answer.Signers, signer)
	}
	slices.SortStableFunc(answer.Signers, func(a, b types.Signer) int { return cmp.Compare(b.Power, a.Power) })
	return answer, nil
}

// addWork adds what one of a signer's keys has missed and earned.
func (q queries) addWork(ctx sdk.Context, signer *types.Signer, key handoff.Address, owed sdk.Coins) error {
	record, recordErr := q.uptime.Of(ctx, key)
	paid, paidErr := q.payroll.Paid(ctx, key)
	silence, err := stored.OrZero(q.silences.Get(ctx, key[:]))
	signer.MissedBlocks += record.Missed + Seat{SilentSince: silence.Height}.silentFor(ctx.BlockHeight())
	signer.Paid, signer.Owed = signer.Paid.Add(paid...), signer.Owed.Add(owed...)
	return errors.Join(recordErr, paidErr, err)
}

// introduce names the members of a status, and counts as ready those who sign.
func (q queries) introduce(ctx sdk.Context, s situation, status *types.QueryStatusResponse) error {
	seats, _, seatsErr := q.Seats(ctx)
	resignations, err := q.resignationsUnder(ctx, s.incumbent, seats)
	if err = errors.Join(err, seatsErr); err != nil {
		return err
	}
	for i, seat := range seats { // both are the active set, in order
		status.Active[i].Ready = status.Active[i].Ready || seat.SilentSince == 0 && seat.Since < ctx.BlockHeight()
		status.Active[i].Resignation = resignations[seat.Address].State()
	}
	next := s.incumbent
	if s.latest.Phase.Pending() {
		next = s.sourceKind
	}
	return errors.Join(name(ctx, status.Active, s.incumbent), name(ctx, status.Next, next))
}

func name(ctx sdk.Context, members []types.Member, source types.Source) error {
	if len(members) == 0 {
		return nil
	}
	who, err := identitiesOf(ctx, source)
	for i, m := range members {
		members[i].Name = who[types.MemberOf(m.PubKey, m.Power).Address].Name
	}
	return err
}
