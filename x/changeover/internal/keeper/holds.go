package keeper

import (
	"cosmossdk.io/collections"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/types"
)

// A hold's first height is unrecorded if an earlier release began it. It is then taken to begin with this release's first block.
const unrecorded, beforeGenesis = 0, -1

// stakedAs is the height as of which staking gave out the seats of a height of its own. The SDK slashes only
// stake that was with a validator two blocks before an offence, since on its own a seat outlasts its stake by
// no more. While updates are held, the seats are those of the hold's beginning, and that stake must answer.
func (k *Keeper) stakedAs(ctx sdk.Context, history types.History, height int64) (int64, error) {
	if startedOn, err := k.startedOn(ctx); err != nil || !history.StakedAt(height, startedOn) {
		return height, err
	}
	activeSet, err := k.activeSet.Get(ctx)
	if err != nil {
		return 0, err
	}
	decided := height - updateDelay
	first, held := activeSet.HeldFrom, activeSet.HeldFrom != unrecorded && activeSet.HeldFrom <= decided
	if !held {
		err = k.pastHolds.Walk(ctx, new(collections.Range[int64]).StartInclusive(decided), func(_ int64, hold types.PastHold) (stop bool, _ error) {
			first, held = hold.First, hold.First <= decided
			return true, nil
		})
	}
	if held {
		height = max(first-1+updateDelay, 1)
	}
	return height, err
}

// rememberHold keeps a hold that this block has ended, and forgets those of which no evidence can come any more.
func (k *Keeper) rememberHold(ctx sdk.Context, first int64) error {
	evidence := ctx.ConsensusParams().Evidence
	var expired []int64
	err := k.pastHolds.Walk(ctx, nil, func(last int64, hold types.PastHold) (stop bool, _ error) {
		// Its seats outlast it by two blocks, which may have been slow ones. Twice the age allows for that.
		if ctx.BlockTime().Sub(hold.Last.Time)/2 <= evidence.GetMaxAgeDuration() || (ctx.BlockHeight()-last)/2 <= evidence.GetMaxAgeNumBlocks() {
			return true, nil
		}
		expired = append(expired, last)
		return false, nil
	})
	if err != nil {
		return err
	}
	for _, last := range expired {
		if err := k.pastHolds.Remove(ctx, last); err != nil {
			return err
		}
	}
	last := types.BlockInfo{Height: ctx.BlockHeight() - 1, Time: ctx.BlockTime()}
	return k.pastHolds.Set(ctx, last.Height, types.PastHold{First: first, Last: last})
}
