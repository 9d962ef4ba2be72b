package mempool

import (
	"context"
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/recent"
	"example.org/changeover/node/internal/mempool/door"
	"example.org/changeover/node/internal/txindex"
)

// runsKept bounds each of the two generations of [Blocks]. It spares the index a search for what is sent again.
const runsKept = 150_000

// Blocks is the application as CometBFT calls it. It notes which transactions each block has run.
type Blocks struct {
	abci.Application
	size atomic.Int64 // of all blocks, by [door.Size]

	mu      sync.Mutex
	heights *recent.Map[cmttypes.TxKey, int64]
	watches map[cmttypes.TxKey]*watch
}

// A watch is shared by all who wait for one transaction.
type watch struct {
	watchers int
	run      *abci.TxResult
}

// WatchBlocks wraps an application.
func WatchBlocks(app abci.Application) *Blocks {
	return &Blocks{
		Application: app, heights: recent.NewMap[cmttypes.TxKey, int64](runsKept), watches: map[cmttypes.TxKey]*watch{},
	}
}

// FinalizeBlock implements abci.Application.
func (b *Blocks) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	keys, bytes := make([]cmttypes.TxKey, len(req.Txs)), 0
	for i, tx := range req.Txs { // first, since another thread may be executing them still
		keys[i], bytes = cmttypes.Tx(tx).Key(), bytes+len(tx)
	}
	res, err := b.Application.FinalizeBlock(ctx, req)
	if err != nil || len(res.TxResults) != len(keys) {
		return res, err
	}
	b.size.Add(int64(door.Size(len(keys), bytes)))
	b.mu.Lock()
	defer b.mu.Unlock()
	for i, result := range res.TxResults {
		if !ran(result) {
			continue
		}
		b.heights.Put(keys[i], req.Height)
		if w := b.watches[keys[i]]; w != nil && w.run == nil {
			w.run = &abci.TxResult{Height: req.Height, Result: *result}
		}
	}
	return res, nil
}

// ran is true of a result that has used the transaction's sequence, and so is its last.
func ran(result *abci.ExecTxResult) bool {
	return !txindex.ChangedNothing(&abci.TxResult{Result: *result})
}

// ranAt returns the height of the recent block that ran a transaction, or 0. That block may not be committed yet.
func (b *Blocks) ranAt(key cmttypes.TxKey) int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	height, _ := b.heights.Get(key)
	return height
}

// watch has a transaction's result kept, if a block runs it before unwatch is called.
func (b *Blocks) watch(key cmttypes.TxKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.watches[key] == nil {
		b.watches[key] = &watch{}
	}
	b.watches[key].watchers++
}

func (b *Blocks) unwatch(key cmttypes.TxKey) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.watches[key].watchers--; b.watches[key].watchers == 0 {
		delete(b.watches, key)
	}
}

// runOf returns nil unless a block has run a transaction while it was watched.
func (b *Blocks) runOf(key cmttypes.TxKey) *abci.TxResult {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.watches[key]; w != nil {
		return w.run
	}
	return nil
}
