package keeper

import (
	"errors"
	"maps"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// BeginBlock hands the last commit and any misbehaviour to the source that
// answers for it, and notes who was there.
func (k *Keeper) BeginBlock(ctx sdk.Context) error {
	k.emitCarriedOver(ctx)
	if err := k.Migrate(ctx); err != nil {
		return err
	}
	if err := errors.Join(k.restoreEvidenceLimit(ctx), k.beginQueued(ctx)); err != nil {
		return err
	}
	history, err := k.historySince(ctx, ctx.BlockHeight()-1)
	if err != nil {
		return err
	}
	if ctx, err = k.withoutOverlapVotes(ctx, history); err != nil {
		return err
	}
	if ctx, err = k.withoutEarlyVotes(ctx); err != nil {
		return err
	}
	if err := k.handleLastCommit(ctx, history); err != nil {
		return err
	}
	if err := errors.Join(k.countMisses(ctx), k.countVotes(ctx, history)); err != nil {
		return err
	}
	// Even with no plan, since whoever weighs the first one asks who is signing.
	if err := errors.Join(k.discountHalt(ctx), noteSilences(ctx, k.silences, votersWhere(ctx, absent).Addresses())); err != nil {
		return err
	}
	if err := k.handleEvidence(ctx); err != nil {
		return err
	}
	if len(history) == 0 && len(votersWhere(ctx, absent)) == 0 { // nothing needs the times of blocks
		return nil
	}

	latest := history.Latest()
	if latest.Phase == types.PhaseCommitted && ctx.BlockHeight() > latest.HandoffHeight { // a restart from an export can skip L+1
		if err := k.payBonus(ctx, history); err != nil {
			return err
		}
		if err := k.payroll.Settle(ctx); err != nil {
			return err
		}
	}
	if err := k.addRecentAppHash(ctx, latest.Rules()); err != nil {
		return err
	}
	return errors.Join(k.expireHeartbeats(ctx, latest.Rules()), k.expireNotices(ctx, latest.Rules()))
}

// handleLastCommit has the last commit paid and punished. That of L is in block L+1, so
// old validators are paid to the last.
func (k *Keeper) handleLastCommit(ctx sdk.Context, history types.History) error {
	signed := ctx.BlockHeight() - 1
	source, err := k.sourceAt(ctx, history, signed)
	if err != nil {
		return err
	}
	changeover, _ := history.InPowerAt(signed)
	excused, err := k.stillInGrace(ctx, changeover)
	if err != nil {
		return err
	}
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return err
	}
	away, err := k.awaitingShedding(ctx, history.Latest())
	if err != nil {
		return err
	}
	maps.Copy(away, types.AddressSetOf(activeSet.Shed))
	gone := handoff.AddressSet{}
	for _, address := range away.Sorted() {
		heard, err := k.heartbeats.Has(ctx, address[:])
		if err != nil {
			return err
		}
		if !heard && !excused[address] {
			gone[address] = true
		}
	}
	// They have seats for which they have not asked.
	maps.Copy(excused, votersWhere(ctx, absent).Only(away).Addresses())
	staked, err := k.stakedAs(ctx, history, signed)
	if err != nil {
		return err
	}
	return source.HandleLastCommit(ctx, types.LastCommit{Excused: excused, Gone: gone, Held: staked < signed})
}

// stillInGrace lists the late validators whose absence is not yet held against
// them. Grace ends with a validator's first vote, or when its time is up.
func (k *Keeper) stillInGrace(ctx sdk.Context, changeover types.Changeover) (handoff.AddressSet, error) {
	late := types.AddressSetOf(changeover.LateValidators)
	for _, voter := range votersWhere(ctx, present) {
		delete(late, voter.Address)
	}
	if begun := changeover.Phase != types.PhaseCommitted; begun && ctx.BlockTime().Sub(changeover.SwitchTime) >= changeover.Rules().Grace {
		clear(late)
	}
	if len(late) == len(changeover.LateValidators) {
		return late, nil
	}
	changeover.LateValidators = types.AddressesOf(late)
	return late, k.save(ctx, changeover.Phase, changeover)
}
