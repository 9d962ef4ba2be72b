package keeper

import (
	"errors"
	"reflect"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// EndBlock advances the changeover, and returns the chain's validator updates.
// It must run after governance and staking, which both change what it reads.
func (k *Keeper) EndBlock(ctx sdk.Context) ([]abci.ValidatorUpdate, error) {
	updates, err := k.decideUpdates(ctx)
	if err != nil {
		return nil, err
	}
	return updates, k.limitEvidence(ctx)
}

func (k *Keeper) decideUpdates(ctx sdk.Context) ([]abci.ValidatorUpdate, error) {
	if err := k.takeAttendance(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(k.rotateKeys(ctx), k.expireOverlap(ctx)); err != nil {
		return nil, err
	}
	s, err := k.situation(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkGiven(ctx, s.given()); err != nil {
		s.current, s.planned = offer{lack: err}, offer{lack: err}
	}
	view, err := k.view(ctx, s)
	if err != nil {
		return nil, err
	}
	if s.undated && s.latest.Phase == types.PhaseCommitted && ctx.BlockHeight() > s.latest.HandoffHeight {
		// The old stake's liability, grace, and the time to pay a former provider all begin with the next block.
		return k.activate(ctx, s, s.follow(view, nil))
	}
	if err := k.endSources(ctx, s.history); err != nil {
		return nil, err
	}
	if err := k.settle(ctx, s.latest.Id); err != nil {
		return nil, err
	}
	if !s.undated {
		if err := noteSilences(ctx, k.unheard, view.New.Without(view.Heartbeats.Ready()).Addresses()); err != nil {
			return nil, err
		}
	}
	progress := s.latest.Progress().Advance(s.latest.Rules(), view)
	if err := k.advance(ctx, s, progress, view); err != nil {
		return nil, err
	}
	switch {
	case s.latest.Phase.Pending() && progress.Phase.Swapped():
		// The whole set, even a member that the last one had shed: the gate has counted that one as absent.
		return k.activate(ctx, s, decision{source: s.sourceKind, set: view.New, swap: true, swapping: true})
	case ctx.BlockHeight() == progress.Handoff && len(progress.PassedOver) > 0:
		return k.activate(ctx, s, decision{source: s.incumbent, set: s.active.Without(progress.PassedOver), whole: s.active, shed: progress.PassedOver})
	}
	signed := votersWhere(ctx, present).Addresses()
	d := s.follow(view, signed)
	d.early, d.swapping = progress.Early.Without(d.set.Addresses()), progress.Phase == handoff.Armed
	if err := k.weighResignations(ctx, s, d, view, signed); err != nil {
		return nil, err
	}
	return k.activate(ctx, s, d)
}

func (k *Keeper) advance(ctx sdk.Context, s situation, progress handoff.Progress, view handoff.View) error {
	was, next := s.latest, s.latest.WithProgress(progress)
	switch {
	case was.Phase.Pending() && next.Phase.Swapped():
		next.LateValidators = types.AddressesOf(view.New.Without(view.Heartbeats.Ready()).Addresses())
		if len(progress.PassedOver) > 0 {
			next.ShedAllowance = was.Rules().ShedCap.Of(view.New.Total())
		}
		unbonding, err := k.unbondingTime(ctx)
		if err != nil {
			return err
		}
		next.Liability = max(next.Liability, unbonding)
		if next.Overlap, err = k.beginOverlap(ctx, s, progress.Handoff); err != nil {
			return err
		}
	case was.Phase == types.PhaseCommitted && view.Now.Height == was.HandoffHeight:
		next.HandoffHash = ctx.HeaderHash()
	case reflect.DeepEqual(progress, was.Progress()):
		return nil
	}
	return k.save(ctx, was.Phase, next)
}

// settle looks at one changeover in each block, in turn. After weeks of unbonding, a few blocks more do not matter.
func (k *Keeper) settle(ctx sdk.Context, changeovers uint64) error {
	if changeovers == 0 {
		return nil
	}
	changeover, err := k.changeovers.Get(ctx, 1+uint64(ctx.BlockHeight())%changeovers)
	if err != nil || changeover.Phase != types.PhaseSwitched || changeover.Overlap.Running() {
		return err
	}
	unbonding, err := k.unbondingTime(ctx)
	if err != nil {
		return err
	}
	if progress := changeover.Progress().Settle(ctx.BlockTime(), settlesAfter(changeover, unbonding)); progress.Phase == handoff.Settled {
		return k.save(ctx, changeover.Phase, changeover.WithProgress(progress))
	}
	return nil
}

// settlesAfter is for how long after its switch a changeover's old stake answers.
func settlesAfter(changeover types.Changeover, unbonding time.Duration) time.Duration {
	liability := max(unbonding, changeover.Liability)
	switch overlap := changeover.Overlap; {
	case overlap.Running():
		return liability + changeover.Rules().Overlap
	case overlap != nil:
		return liability + max(0, overlap.Ended.Sub(changeover.SwitchTime))
	}
	return liability
}
