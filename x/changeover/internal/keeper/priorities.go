package keeper

import (
	"slices"

	"cosmossdk.io/collections"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// No header covers proposer priorities, and ABCI never shows them. But CometBFT gives a chain's first set those of a fresh one,
// and so it does a set that has no member of the last. From there they follow from the sets, whatever the rounds.
// So the module follows them from such a set on, by CometBFT's own arithmetic, and a node that joins reads them from proven state.

// keptCheckpoints is how many of the records at multiples of [types.PrioritiesEvery] stay: 24 days' of one-second blocks.
// An archive works out its old heights' priorities from them.
const keptCheckpoints = 2048

// startPriorities is for a chain's first block.
func (k *Keeper) startPriorities(ctx sdk.Context, first handoff.Set) error {
	fresh, err := freshSet(first)
	if err != nil {
		return err
	}
	return k.recordPriorities(ctx, max(ctx.BlockHeight(), 1), fresh)
}

// followPriorities is told the set that signs the next block, and the one that signs after that. Most blocks cost it no read and no write.
//
// It watches an overlap, whose seats wait so far behind that CometBFT may rescale the priorities at any height. CometBFT stores a set only when it
// is updated, and leaves a later rescaling out when it works the priorities out again, for /validators and so for a stock node that state-syncs.
// So where there is no change, this gives a member to update with the power that it has: at a rescaling, or always if the priorities are not known.
func (k *Keeper) followPriorities(ctx sdk.Context, given, next handoff.Set, changes []handoff.Member, watch bool) (repeated []handoff.Member, _ error) {
	height := ctx.BlockHeight() + updateDelay
	if len(changes) == 0 && height%types.PrioritiesEvery != 0 && !watch {
		return nil, nil
	}
	if len(next.Only(given.Addresses())) == 0 {
		fresh, err := freshSet(next)
		if err != nil {
			return nil, err
		}
		return nil, k.recordPriorities(ctx, height, fresh)
	}
	set, err := k.prioritiesAt(ctx, height-1, given)
	if watch && len(changes) == 0 && (set == nil || rescales(set)) {
		repeated = next[:1]
	}
	if set == nil {
		return repeated, err
	}
	updates, err := cmttypes.PB2TM.ValidatorUpdates(types.UpdatesOf(slices.Concat(changes, repeated)))
	if err != nil {
		return nil, err
	}
	if err := set.UpdateWithChangeSet(updates); err != nil {
		return nil, err // as CometBFT is about to
	}
	set.IncrementProposerPriority(1)
	return repeated, k.recordPriorities(ctx, height, set)
}

// rescales reports whether CometBFT rescales these priorities for the next height.
func rescales(set *cmttypes.ValidatorSet) bool {
	rescaled := set.Copy()
	rescaled.RescalePriorities(cmttypes.PriorityWindowSizeFactor * set.TotalVotingPower())
	return !slices.EqualFunc(set.Validators, rescaled.Validators, func(a, b *cmttypes.Validator) bool { return a.ProposerPriority == b.ProposerPriority })
}

// prioritiesAt is for a height after the last record. It returns nil if they are not known.
func (k *Keeper) prioritiesAt(ctx sdk.Context, height int64, members handoff.Set) (*cmttypes.ValidatorSet, error) {
	recorded, err := k.lastRecorded(ctx, 1)
	if len(recorded) == 0 {
		return nil, err
	}
	record, err := k.priorities.Get(ctx, recorded[0])
	if err != nil {
		return nil, err
	}
	set, err := freshSet(members)
	if err != nil {
		return nil, err
	}
	if set = record.After(height-int64(recorded[0]), set); set == nil { // the state has been carried to another chain, as by a shadow fork
		return nil, k.priorities.Clear(ctx, nil)
	}
	return set, nil
}

// recordPriorities keeps the records that a node needs to start after this block, and the checkpoints.
func (k *Keeper) recordPriorities(ctx sdk.Context, height int64, set *cmttypes.ValidatorSet) error {
	recorded, err := k.lastRecorded(ctx, int(updateDelay)+1)
	if err != nil {
		return err
	}
	var spent []uint64
	for i, at := range recorded {
		if i > 0 && int64(recorded[i-1]) <= ctx.BlockHeight() && at%types.PrioritiesEvery != 0 {
			spent = append(spent, at)
		}
	}
	if oldest := height - keptCheckpoints*types.PrioritiesEvery; oldest > 0 && oldest%types.PrioritiesEvery == 0 {
		spent = append(spent, uint64(oldest))
	}
	for _, at := range spent {
		if err := k.priorities.Remove(ctx, at); err != nil {
			return err
		}
	}
	return k.priorities.Set(ctx, uint64(height), types.PrioritiesOf(set))
}

// lastRecorded returns the heights of so many records, the latest first.
func (k *Keeper) lastRecorded(ctx sdk.Context, count int) (heights []uint64, _ error) {
	records, err := k.priorities.Iterate(ctx, new(collections.Range[uint64]).Descending())
	if err != nil {
		return nil, err
	}
	defer records.Close()
	for ; len(heights) < count && records.Valid(); records.Next() {
		height, err := records.Key()
		if err != nil {
			return nil, err
		}
		heights = append(heights, height)
	}
	return heights, nil
}

// freshSet is cmttypes.NewValidatorSet, but for its panics.
func freshSet(members handoff.Set) (*cmttypes.ValidatorSet, error) {
	validators, err := cmttypes.PB2TM.ValidatorUpdates(types.UpdatesOf(members))
	if err != nil {
		return nil, err
	}
	set := cmttypes.NewValidatorSet(nil)
	if err := set.UpdateWithChangeSet(validators); err != nil {
		return nil, err
	}
	set.IncrementProposerPriority(1)
	return set, nil
}
