package keeper

import (
	"context"
	"errors"
	"maps"
	"slices"

	"cosmossdk.io/collections"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// An overlap is added to a set on its way to CometBFT, and taken out of the votes and evidence that come back. So no source
// hears of it, and the rules of the gate, of shedding and of holds never meet it.

// EndOverlap unseats the old validators before their time is up.
func (k *Keeper) EndOverlap(goCtx context.Context, msg *types.MsgEndOverlap) (*types.MsgEndOverlapResponse, error) {
	ctx := sdk.UnwrapSDKContext(goCtx)
	if err := k.checkAuthority(ctx, msg.Authority); err != nil {
		return nil, err
	}
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if err != nil {
		return nil, err
	}
	inPower, _ := history.InPowerAt(ctx.BlockHeight() + updateDelay)
	if inPower.Id != msg.PlanId || !inPower.Overlap.Running() {
		return nil, types.ErrNoOverlap.Wrapf("plan %d", msg.PlanId)
	}
	return &types.MsgEndOverlapResponse{}, k.endOverlap(ctx, inPower)
}

func (k *Keeper) endOverlap(ctx sdk.Context, changeover types.Changeover) error {
	changeover.Overlap.Ended = new(ctx.BlockTime())
	logger(ctx).Info("the overlap has ended", "plan", changeover.Id)
	return errors.Join(k.save(ctx, changeover.Phase, changeover), k.overlapSilences.Clear(ctx, nil),
		ctx.EventManager().EmitTypedEvent(&types.EventOverlapEnded{PlanId: changeover.Id}))
}

// expireOverlap comes before a block's decision.
func (k *Keeper) expireOverlap(ctx sdk.Context) error {
	history, err := k.historySince(ctx, ctx.BlockHeight())
	if inPower, _ := history.InPowerAt(ctx.BlockHeight()); inPower.Overlap.Running() && inPower.Progress().OverlapIsUp(inPower.Rules(), ctx.BlockTime()) {
		return k.endOverlap(ctx, inPower)
	}
	return err
}

// beginOverlap is for a swap. The seats of an overlap that is still running pass to the new one, since some clients may trust only those.
func (k *Keeper) beginOverlap(ctx sdk.Context, s situation, handoffHeight int64) (*types.Overlap, error) {
	overlap := &types.Overlap{}
	for _, m := range s.active {
		overlap.Seats = append(overlap.Seats, types.OverlapSeat{PubKey: types.KeyOf(m), Power: m.Power, HandoffHeight: handoffHeight})
	}
	if last := s.inPower; last.Overlap.Running() {
		earlier := slices.DeleteFunc(slices.Clone(last.Overlap.Seats), func(seat types.OverlapSeat) bool { return s.active.Has(seat.Member().Address) })
		overlap.Seats = append(overlap.Seats, earlier...)
		if err := k.endOverlap(ctx, last); err != nil {
			return nil, err
		}
	}
	if s.latest.Rules().Overlap == 0 {
		overlap = nil
	}
	return overlap, nil
}

// withOverlap is the set that CometBFT should have for a decision, and the scale of the source's powers in it.
func withOverlap(ctx sdk.Context, s situation, d decision) (_ handoff.Set, scale int64) {
	running := s.inPower.Overlap.Running() && !d.swapping
	if !running && s.activeSet.Scale <= 1 {
		return d.set, 1
	}
	if errors.Is(s.current.lack, errOtherSet) || types.CheckSet(ctx, d.set) != nil { // any update could halt CometBFT
		return types.SetOf(s.activeSet.Validators), s.activeSet.Scale // the alarm says so
	}
	if !running {
		return d.set, 1
	}
	old := slices.DeleteFunc(s.inPower.Overlap.Set().Without(s.unseated), func(m handoff.Member) bool { return types.CheckSet(ctx, handoff.Set{m}) != nil })
	return handoff.Overlap{Old: old, Counterweight: types.CounterweightFor(d.set)}.Beside(d.set, s.givenOwn())
}

// unseatedFrom lists the keys that have lost their seats in an overlap: by a conviction, or at their owners' wish, by a rotation or a resignation.
func (k *Keeper) unseatedFrom(ctx sdk.Context, overlap *types.Overlap) (handoff.AddressSet, error) {
	if !overlap.Running() {
		return nil, nil
	}
	seats := overlap.Set().Addresses()
	unseated, convictedErr := k.payroll.ConvictedAmong(ctx, seats)
	resigned, resignedErr := k.lists.Profiles.Resigned(ctx, seats)
	rotated, err := k.lists.RotatedAway(ctx, seats)
	maps.Copy(unseated, resigned)
	maps.Copy(unseated, rotated)
	return unseated, errors.Join(convictedErr, resignedErr, err)
}

// hasRoom is false for a set too large to be scaled, beside which an overlap seats nobody.
func (s situation) hasRoom() bool {
	_, scale := handoff.Overlap{Old: s.inPower.Overlap.Set().Without(s.unseated)}.Beside(s.active, s.active)
	return scale > 1
}

// scaleAt is that of the set of a height, and is 1 outside an overlap.
func (k *Keeper) scaleAt(ctx sdk.Context, height int64) (scale int64, _ error) {
	scale = 1
	err := k.scales.Walk(ctx, new(collections.Range[int64]).EndInclusive(height).Descending(), func(_, since int64) (stop bool, _ error) {
		scale = since
		return true, nil
	})
	return scale, err
}

// noteScale is told the scale of the set of a height, and of the one before. Zero stands for 1.
func (k *Keeper) noteScale(ctx sdk.Context, height, scale, before int64) error {
	if max(scale, 1) == max(before, 1) {
		return nil
	}
	return k.scales.Set(ctx, height, max(scale, 1))
}

// oldSeat picks the votes of an overlap's seats, in a set that is scaled.
func oldSeat(vote abci.VoteInfo) bool { return vote.Validator.Power == 1 }

// withoutOverlapVotes pays for the old seats' votes, and then hides them from the source in power, which must neither pay nor report them.
func (k *Keeper) withoutOverlapVotes(ctx sdk.Context, history types.History) (sdk.Context, error) {
	if inPower, _ := history.InPowerAt(ctx.BlockHeight() - 1); inPower.Overlap == nil {
		return ctx, nil
	}
	scale, err := k.scaleAt(ctx, ctx.BlockHeight()-1)
	if err != nil || scale == 1 {
		return ctx, err
	}
	if seated := votersWhere(ctx, oldSeat); len(seated) > 0 {
		if err := errors.Join(noteSilences(ctx, k.overlapSilences, seated.Without(votersWhere(ctx, present).Addresses()).Addresses()), k.PayOverlap(ctx)); err != nil {
			return ctx, err
		}
	}
	votes := slices.DeleteFunc(slices.Clone(ctx.VoteInfos()), func(vote abci.VoteInfo) bool { return vote.Validator.Power < scale })
	for i := range votes {
		votes[i].Validator.Power /= scale
	}
	return ctx.WithVoteInfos(votes), nil
}

// withoutOverlap is an offence as the source that answers for it knows its validator. An old seat's is as of its own handoff, with the power that it had there.
func (k *Keeper) withoutOverlap(ctx sdk.Context, offence types.Offence) (types.Offence, error) {
	scale, err := k.scaleAt(ctx, offence.At.Height)
	if err != nil || offence.Power >= scale {
		offence.Power, offence.TotalPower = offence.Power/scale, offence.TotalPower/scale
		return offence, err
	}
	history, err := k.historySince(ctx, offence.At.Height)
	inPower, _ := history.InPowerAt(offence.At.Height)
	if seat, found := inPower.Overlap.Find(types.AddressOf(offence.Address)); found {
		offence.Power, offence.TotalPower = seat.Power, inPower.Overlap.Set().Total()
		offence.At.Height, offence.Source = seat.HandoffHeight, seat.Source
	}
	return offence, err
}

// describeOverlap lists the last handoff's old validators at the powers that light clients trust. Those who still sign are ready.
func (q queries) describeOverlap(ctx sdk.Context, s situation, view handoff.View) ([]types.Member, error) {
	if !s.inPower.Overlap.Running() {
		return nil, nil
	}
	silences, err := readBlockInfos(ctx, q.overlapSilences)
	if err != nil {
		return nil, err
	}
	seated := types.SetOf(s.activeSet.Validators).Apply(types.SetOf(s.activeSet.Outgoing))
	var members []types.Member
	for _, seat := range s.inPower.Overlap.Seats {
		if m := seat.Member(); seat.HandoffHeight >= s.inPower.HandoffHeight {
			since := max(silences[m.Address].Height, view.Silences[m.Address].Height)
			members = append(members, types.Member{
				Address: consAddress(m.Address), PubKey: seat.PubKey, Power: m.Power, Ready: since == 0 && seated.Has(m.Address), SilentSince: since,
			})
		}
	}
	return members, nil
}
