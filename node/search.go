package node

import (
	"context"
	"fmt"
	"time"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
	"example.org/changeover/node/internal/txindex"
)

// indexPatience is time enough to execute and index a full block, on a node that is overloaded.
const indexPatience = 10 * time.Second

// admitSearch lets a search go on once the index has every block that the client can have heard of from this node.
// A block is stored, and so named by /status, before it is executed, and it is indexed after that.
func (f *follower) admitSearch(ctx context.Context, q *query.Query, heightKey string) error {
	if err := f.tip.Now().Require(tip.Current); err != nil {
		return err
	}
	last := f.env.BlockStore.Height()
	if rpc.InProcess(ctx) {
		// The caller may hold the application's lock, without which the last block gets no further. It has waited in admitSDKSearch.
		last = f.tip.Last().Height - 1
	}
	sought, _ := txindex.HeightsSought(q, heightKey) // the index says what is wrong with a query
	if sought.First > last {
		return nil
	}
	return f.awaitIndex(ctx, min(last, sought.Last))
}

// admitSDKSearch is for a call of the SDK's GetTxsEvent, before it takes any lock. No later block can change what a search by hash
// finds of a transaction that has run, and a node that has halted for an upgrade never executes its last.
func (f *follower) admitSDKSearch(ctx context.Context, request *txtypes.GetTxsEventRequest) error {
	if q, err := query.New(request.Query); err == nil && f.indexes() {
		if hash, byHash, err := txindex.HashSought(q); err == nil && byHash && f.lookUp(ctx, hash).ran() {
			return nil
		}
	}
	return f.awaitIndex(ctx, f.env.BlockStore.Height())
}

func (f *follower) awaitIndex(ctx context.Context, height int64) error {
	if f.lastSearchable() >= height {
		return nil
	}
	rpc.EndTurn(ctx)
	for began := time.Now(); f.lastSearchable() < height; {
		if time.Since(began) > indexPatience || !wait.Sleep(ctx, 5*time.Millisecond) {
			return fmt.Errorf("%w, and has yet to reach block %d", txindex.ErrFilling, height)
		}
	}
	if !rpc.ResumeTurn(ctx) {
		return context.Canceled
	}
	return nil
}

// lastSearchable speaks for the archive on a node with no index. That has a block once it is committed.
func (f *follower) lastSearchable() int64 {
	if f.index == nil {
		return f.tip.Last().Height
	}
	return f.index.Last()
}
