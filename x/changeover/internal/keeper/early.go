package keeper

import (
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// earlyPower is that of an early seat.
const earlyPower = 1

// earlyIn picks the early seats of a set. They are told by their power and not by their height, which a restart from an export changes.
func earlyIn(set handoff.Set, activeSet types.ActiveSet) handoff.Set {
	return slices.DeleteFunc(set.Only(types.AddressSetOf(activeSet.Early)), func(m handoff.Member) bool { return m.Power != earlyPower })
}

// withoutEarly is what the source in power gave of the active set. From the swap on, that is all of it.
func withoutEarly(active handoff.Set, activeSet types.ActiveSet, latest types.Changeover) handoff.Set {
	if latest.Phase.Swapped() {
		return active
	}
	own, total := active.Without(earlyIn(active, activeSet).Addresses()), active.Total()
	for i, m := range own {
		own[i].Power = unscaled(m.Power, total, activeSet)
	}
	return own
}

// unscaled is the power that its source gave to a member of a set with this total. Penalties are reckoned from it.
func unscaled(power, total int64, activeSet types.ActiveSet) int64 {
	if power%handoff.EarlyScale == 0 && slices.Contains(activeSet.ScaledTotals, total) {
		return power / handoff.EarlyScale
	}
	return power
}

// earlyAfter lists the early seats whose votes have yet to reach a block, after a decision.
func (s situation) earlyAfter(d decision, height int64) handoff.AddressSet {
	if s.latest.Phase.Swapped() && height > s.latest.HandoffHeight {
		return nil
	}
	outgoing := types.SetOf(s.activeSet.Outgoing).WithoutOverlap(s.activeSet.OutgoingScale)
	return d.early.Apply(earlyIn(s.givenOwn(), s.activeSet)).Apply(earlyIn(outgoing, s.activeSet)).Addresses()
}

// withoutEarlyVotes hides those from the source that is in power, which has never heard of them, and must neither pay nor punish them.
func (k *Keeper) withoutEarlyVotes(ctx sdk.Context) (sdk.Context, error) {
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil || len(activeSet.Early) == 0 {
		return ctx, err
	}
	voters := votersWhere(ctx, func(abci.VoteInfo) bool { return true })
	early, total := earlyIn(voters, activeSet), voters.Total()
	votes := slices.DeleteFunc(slices.Clone(ctx.VoteInfos()), func(vote abci.VoteInfo) bool {
		return early.Has(types.AddressOf(vote.Validator.Address))
	})
	for i, vote := range votes {
		votes[i].Validator.Power = unscaled(vote.Validator.Power, total, activeSet)
	}
	return ctx.WithVoteInfos(votes), nil
}
