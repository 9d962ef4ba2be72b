package keeper

import (
	"errors"
	"math"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/x/changeover/internal/stored"
	"example.org/changeover/x/changeover/types"
)

// amend plans the newest list with some changes. A pending plan makes way for one that has both its list and these, so that no
// change waits for another's newcomer. In the few blocks of a swap no plan can begin, so the changes are queued until it is over.
func (k *Keeper) amend(ctx sdk.Context, changes *types.ListChanges) (id uint64, _ error) {
	history, historyErr := k.historySince(ctx, math.MaxInt64)
	queued, err := stored.OrNil(k.queued.Get(ctx))
	if err = errors.Join(err, historyErr); err != nil {
		return 0, err
	}
	latest, newest := history.Latest(), history.Newest()
	if queued != nil {
		newest = *queued
	}
	plan, err := k.lists.Amend(ctx, newest, changes)
	if err == nil && latest.Phase.Pending() {
		err = k.cancel(ctx, latest.Id)
	}
	if err != nil {
		return 0, err
	}
	if latest, err = k.latest(ctx); err != nil {
		return 0, err
	}
	changeover, err := k.approve(ctx, latest, plan)
	switch changeover.ListId = changes.ListId; {
	case err != nil:
		return 0, err
	case underWay(latest):
		return changeover.Id, k.queued.Set(ctx, changeover)
	}
	return changeover.Id, k.begin(ctx, changeover)
}

// beginQueued runs as each block begins, and before each plan, so no other comes between.
func (k *Keeper) beginQueued(ctx sdk.Context) error {
	queued, err := stored.OrNil(k.queued.Get(ctx))
	if err != nil || queued == nil {
		return err
	}
	latest, err := k.latest(ctx)
	if err != nil || underWay(latest) {
		return err
	}
	if queued.Id == latest.Id+1 { // or an export has been given another plan
		err = k.begin(ctx, *queued)
	}
	return errors.Join(err, k.queued.Remove(ctx))
}
