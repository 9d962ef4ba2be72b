package keeper

import (
	"context"
	"math"
	"slices"

	"cosmossdk.io/collections"
	"github.com/cosmos/cosmos-sdk/types/query"

	"example.org/changeover/x/changeover/types"
)

// History lists every changeover, oldest first. It is for queries and exports:
// a block reads only the end of it, so that its work does not grow with each handoff.
func (k *Keeper) History(ctx context.Context) (types.History, error) {
	all, err := k.changeovers.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return all.Values()
}

// History gives everything unless a page is asked for, as it did before it had pages.
func (q queries) History(ctx context.Context, request *types.QueryHistoryRequest) (*types.QueryHistoryResponse, error) {
	recent, err := q.historySince(ctx, math.MaxInt64)
	if err != nil {
		return nil, err
	}
	answer := &types.QueryHistoryResponse{Basis: new(recent.Basis())}
	if page := request.GetPagination(); page == nil || page.Size() == 0 {
		answer.Changeovers, err = q.Keeper.History(ctx)
		return answer, err
	}
	answer.Changeovers, answer.Pagination, err = query.CollectionPaginate(ctx, q.changeovers, request.Pagination,
		func(_ uint64, changeover types.Changeover) (types.Changeover, error) { return changeover, nil })
	return answer, err
}

// historySince is enough of the history to say who is in power at a height, or at any later one.
func (k *Keeper) historySince(ctx context.Context, height int64) (types.History, error) {
	return k.historyBackTo(ctx, func(changeover types.Changeover) bool { return changeover.HandedOverBefore(height) })
}

// latest is the newest changeover. Its phase is idle if there has been none.
func (k *Keeper) latest(ctx context.Context) (types.Changeover, error) {
	history, err := k.historyBackTo(ctx, func(types.Changeover) bool { return true })
	return history.Latest(), err
}

// historyBackTo lists the changeovers from the newest that is far enough back. If none is, it lists all.
func (k *Keeper) historyBackTo(ctx context.Context, farEnough func(types.Changeover) bool) (history types.History, err error) {
	err = k.changeovers.Walk(ctx, new(collections.Range[uint64]).Descending(), func(_ uint64, changeover types.Changeover) (stop bool, _ error) {
		history = append(history, changeover)
		return farEnough(changeover), nil
	})
	slices.Reverse(history)
	return history, err
}
