package txsearch

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/state/indexer"
	"github.com/cometbft/cometbft/state/txindex"
	cmttypes "github.com/cometbft/cometbft/types"
)

// unsettled is more blocks than CometBFT can have begun to index and not finished.
const unsettled = 10

// KV is CometBFT's kv index. CometBFT indexes a block once, some time after it is committed, so a
// crash leaves a hole for good. KV fills holes in, and keeps track of which blocks are indexed.
type KV struct {
	txs      txindex.TxIndexer
	events   indexer.BlockIndexer
	blocks   sm.BlockStore
	states   sm.Store
	executed func() int64
	started  int64 // the last block that was executed before CometBFT began to run

	first   atomic.Int64 // from which every block is indexed
	filling atomic.Bool
	whole   atomic.Bool // every block from before this start is indexed, or cannot be
	notes   dbm.DB      // nil if nothing is remembered

	mu        sync.Mutex
	last      int64
	newest    int64 // the last block that CometBFT was seen to have begun
	newestTxs cmttypes.Txs
}

// NewKV is called before CometBFT starts. The indexers must not be those that CometBFT writes through, which
// are not safe for two writers, but others on the same database. executed returns the node's last block.
func NewKV(txs txindex.TxIndexer, events indexer.BlockIndexer, blocks sm.BlockStore, states sm.Store, executed func() int64) *KV {
	x := &KV{txs: txs, events: events, blocks: blocks, states: states, executed: executed, started: executed(), last: executed()}
	x.first.Store(x.started + 1)
	x.filling.Store(true)
	return x
}

// spanKey is like none of CometBFT's keys, which are hashes or begin with an event's name.
var spanKey = []byte("\x00indexed span")

// Remember has the index note in its own database how far Run got, so that the next start need not go through
// every block before it answers a search. The note is lost with the index. It is called before Run.
func (x *KV) Remember(db dbm.DB) { x.notes = db }

// Run goes back through the blocks from before this start, as far as they are indexed or can be.
func (x *KV) Run(ctx context.Context, report func(error)) {
	defer x.filling.Store(false)
	known := x.remembered()
	for height := x.started; height > 0; height-- {
		if ctx.Err() != nil {
			return
		}
		if height <= min(known.Last, x.started-unsettled) && height > known.First {
			height = known.First
		} else if !x.begun(height) || height > x.started-unsettled && !x.filed(height, x.txsAt(height)) {
			if done, err := x.index(height); err != nil {
				report(err)
				return
			} else if !done {
				break
			}
		}
		x.first.Store(height)
	}
	x.whole.Store(true)
	if x.notes != nil {
		if err := x.notes.Set(spanKey, fmt.Appendf(nil, "%d %d", x.first.Load(), x.started)); err != nil {
			report(err)
		}
	}
}

// remembered returns no blocks unless there is a note that can be read.
func (x *KV) remembered() (known Span) {
	if x.notes == nil {
		return Span{}
	}
	note, _ := x.notes.Get(spanKey)
	if _, err := fmt.Sscan(string(note), &known.First, &known.Last); err != nil || known.First < 1 {
		return Span{}
	}
	return known
}

// begun is true of a block whose own events are indexed. Its transactions come next, all at once.
func (x *KV) begun(height int64) bool {
	has, err := x.events.Has(height)
	return has && err == nil
}

// txsAt returns none for a block that is pruned, which is long after it was indexed.
func (x *KV) txsAt(height int64) cmttypes.Txs {
	if block := x.blocks.LoadBlock(height); block != nil {
		return block.Txs
	}
	return nil
}

// filed reports whether a block's transactions are indexed. Any but a repeat, which is filed at its other place, tells of them all.
func (x *KV) filed(height int64, txs cmttypes.Txs) bool {
	for _, tx := range txs {
		if found, _ := x.txs.Get(tx.Hash()); found == nil || found.Height == height {
			return found != nil
		}
	}
	return true
}

// index does nothing about a block whose results the node does not have.
func (x *KV) index(height int64) (done bool, _ error) {
	results, _ := x.states.LoadFinalizeBlockResponse(height)
	block := x.blocks.LoadBlock(height)
	if results == nil || block == nil || len(results.TxResults) != len(block.Txs) {
		return false, nil
	}
	batch := txindex.NewBatch(int64(len(block.Txs)))
	for i, tx := range block.Txs {
		batch.Ops[i] = &abci.TxResult{Height: height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
	}
	if err := x.txs.AddBatch(batch); err != nil {
		return false, err
	}
	return true, x.events.Index(cmttypes.EventDataNewBlockEvents{Height: height, Events: results.Events, NumTxs: int64(len(block.Txs))})
}

// lastIndexed goes by CometBFT's indexing one block after another.
func (x *KV) lastIndexed(executed int64) int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	for height := executed; height > max(x.last, executed-unsettled); height-- {
		if !x.begun(height) {
			continue
		}
		if x.newest != height {
			x.newest, x.newestTxs = height, x.txsAt(height)
		}
		if x.last = height; !x.filed(height, x.newestTxs) {
			x.last--
		}
	}
	return x.last
}

// Tx implements [Index]. It waits for nothing, since it may be called under the application's lock.
func (x *KV) Tx(_ context.Context, hash []byte) (*abci.TxResult, Span, error) {
	executed, filling := x.executed(), x.filling.Load()
	searched := Span{x.first.Load(), x.lastIndexed(executed)}
	found, err := x.txs.Get(hash)
	if found == nil && err == nil && (searched.Last < executed-1 || filling && searched.First > max(1, x.started-unsettled)) {
		err = ErrFilling
	}
	return found, searched, err
}

// Txs implements [Index].
func (x *KV) Txs(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	if !x.whole.Load() {
		return nil, ErrFilling
	}
	return x.txs.Search(ctx, q)
}

// Blocks implements [Index].
func (x *KV) Blocks(ctx context.Context, q *query.Query) ([]int64, error) {
	if !x.whole.Load() {
		return nil, ErrFilling
	}
	return x.events.Search(ctx, q)
}
