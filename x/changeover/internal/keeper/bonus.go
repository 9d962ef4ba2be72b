package keeper

import (
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// payBonus rewards those whose signatures on L are in block L+1. The handoff
// cannot be called off by now, so a payment that fails must not fail the block.
func (k *Keeper) payBonus(ctx sdk.Context, history types.History) error {
	changeover := history.Latest()
	outgoing, err := k.sourceAt(ctx, history, changeover.HandoffHeight)
	if err != nil || changeover.Plan.HandoffBonus.IsZero() || k.community == nil {
		return err
	}
	signers, err := k.bonusEarners(ctx, changeover)
	if err != nil || len(signers) == 0 {
		return err
	}
	trial, keep := ctx.CacheContext()
	var paid sdk.DecCoins
	bonus, err := k.community.Draw(trial, changeover.Plan.HandoffBonus)
	if err == nil {
		paid, err = outgoing.PayBonus(trial, bonus, signers)
	}
	if err != nil {
		logger(ctx).Error("the handoff bonus could not be paid", "plan", changeover.Id, "err", err)
		return nil
	}
	keep()
	if paid.IsZero() {
		return nil
	}
	return ctx.EventManager().EmitTypedEvent(&types.EventBonusPaid{PlanId: changeover.Id, Amount: paid.String()})
}

// bonusEarners is empty but in the first block after L.
func (k *Keeper) bonusEarners(ctx sdk.Context, changeover types.Changeover) (handoff.Set, error) {
	if ctx.BlockHeight() == changeover.HandoffHeight+1 && len(ctx.VoteInfos()) > 0 {
		return votersWhere(ctx, signedBlock), nil
	}
	activeSet, err := k.activeSet.Get(ctx)
	var signers []handoff.Member
	for _, voter := range activeSet.LastSigners {
		signers = append(signers, handoff.Member{Address: types.AddressOf(voter.Address), Power: voter.Power})
	}
	return handoff.NewSet(signers...), err
}

// lastSigners stand in for those of L if the chain is exported at that block, whose own commit never reaches the state.
func (s situation) lastSigners(ctx sdk.Context) (signers []types.Voter) {
	if s.latest.Phase != types.PhaseCommitted || ctx.BlockHeight() != s.latest.HandoffHeight || s.latest.Plan.HandoffBonus.IsZero() {
		return nil
	}
	for _, m := range votersWhere(ctx, signedBlock) {
		signers = append(signers, types.Voter{Address: m.Address[:], Power: m.Power})
	}
	return signers
}
