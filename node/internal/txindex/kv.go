package txindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

const (
	// unsettled is more blocks than CometBFT can have begun to index and not finished.
	unsettled = 10
	// noteEvery is short, so that the next start can still check the blocks that came after the note: they are not yet pruned.
	noteEvery = 250 * time.Millisecond
)

// KV is CometBFT's kv index. CometBFT indexes a block once, some time after it is committed, so a
// crash leaves a hole for good. KV fills holes in, and keeps track of which blocks are indexed.
type KV struct {
	db       dbm.DB
	txs      comet.TxIndexer
	events   comet.BlockIndexer
	blocks   comet.Blocks
	states   comet.StateStore
	executed func() int64
	written  *News
	started  int64 // the last block that was executed before CometBFT began to run

	first  atomic.Int64 // from which every block is indexed
	filled atomic.Bool  // first is as low as it can get

	mu   sync.Mutex
	last int64
}

// The indexers must not be those that CometBFT writes through, which are not safe for two writers, but others on the same database, db.
func openKV(db dbm.DB, txs comet.TxIndexer, events comet.BlockIndexer, chain Chain, written *News) (*KV, error) {
	x := &KV{db: db, txs: txs, events: events, blocks: chain.Blocks, states: chain.States, executed: chain.Executed, written: written}
	x.started = x.executed()
	x.last = x.started
	x.first.Store(x.started + 1)
	if x.started == 0 || x.has(x.started) {
		return x, nil
	}
	// A node that discards results still has its last block's, until it executes the next.
	results, _ := x.states.LoadLastFinalizeBlockResponse(x.started)
	_, err := x.index(x.started, results)
	return x, err
}

// spanKey is like none of CometBFT's keys, which are hashes or begin with an event's name.
var spanKey = []byte("\x00indexed span")

// Run fills the index in. Then it keeps a note of which blocks are indexed, so that the next start need not go
// through them before it answers a search. The note is in the index's own database, and is lost with it.
func (x *KV) Run(ctx context.Context, report func(error)) {
	err := x.fill(ctx)
	for noted, ok := int64(-1), true; ok && err == nil; ok = wait.Sleep(ctx, noteEvery) {
		if last := x.Last(); last != noted {
			noted, err = last, x.db.Set(spanKey, noteOf(Span{x.first.Load(), last}))
		}
	}
	if err != nil && ctx.Err() == nil {
		report(err)
	}
}

// fill goes back through the blocks from before this start, as far as they are indexed or can be. It checks
// each that the note does not name: any earlier process may have left a hole, whatever kind of node it was.
func (x *KV) fill(ctx context.Context) error {
	known := remembered(x.db)
	for height := x.started; height > 0; height-- {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if known.First <= height && height <= known.Last {
			height = known.First
		} else if !x.has(height) {
			results, _ := x.states.LoadFinalizeBlockResponse(height)
			if done, err := x.index(height, results); err != nil {
				return err
			} else if !done {
				break
			}
		}
		x.first.Store(height)
	}
	x.filled.Store(true)
	return nil
}

func noteOf(indexed Span) []byte { return fmt.Appendf(nil, "%d %d", indexed.First, indexed.Last) }

// remembered returns no blocks unless there is a note that can be read.
func remembered(db dbm.DB) (known Span) {
	note, _ := db.Get(spanKey)
	if _, err := fmt.Sscan(string(note), &known.First, &known.Last); err != nil || known.First < 1 {
		return Span{}
	}
	return known
}

// has is true of a block that is known to be wholly indexed.
func (x *KV) has(height int64) bool { return x.begun(height) && x.filed(height) }

// begun is true of a block whose own events are indexed. Its transactions come next, all at once.
func (x *KV) begun(height int64) bool {
	has, err := x.events.Has(height)
	return has && err == nil
}

// filed reports whether a block's transactions are indexed, by the key that each has under its height.
// Where there is no such key only the block can tell that none is missing, and it may have been pruned.
func (x *KV) filed(height int64) bool {
	keys, err := dbm.IteratePrefix(x.db, txsOf(height))
	if err != nil {
		return false
	}
	some := keys.Valid()
	if errors.Join(keys.Error(), keys.Close()) == nil && some {
		return true
	}
	meta := x.blocks.LoadBlockMeta(height)
	return meta != nil && meta.NumTxs == 0
}

// txsOf is the start of the key that each of a block's transactions has under its height.
func txsOf(height int64) []byte {
	return fmt.Appendf(nil, "%s/%d/%[2]d/", cmttypes.TxHeightKey, height)
}

// index does nothing about a block that the node lacks, or whose results it does.
func (x *KV) index(height int64, results *abci.ResponseFinalizeBlock) (done bool, _ error) {
	if results == nil {
		return false, nil
	}
	block := x.blocks.LoadBlock(height)
	if block == nil || len(results.TxResults) != len(block.Txs) {
		return false, nil
	}
	batch := comet.NewBatch(int64(len(block.Txs)))
	for i, tx := range block.Txs {
		batch.Ops[i] = &abci.TxResult{Height: height, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}
	}
	if err := x.txs.AddBatch(batch); err != nil {
		return false, err
	}
	return true, x.events.Index(cmttypes.EventDataNewBlockEvents{Height: height, Events: results.Events, NumTxs: int64(len(block.Txs))})
}

// Last implements [Index]. It goes by CometBFT's indexing one block after another. A write that fails does not return to it.
func (x *KV) Last() int64 {
	executed := x.executed()
	x.mu.Lock()
	defer x.mu.Unlock()
	for height := executed; height > max(x.last, executed-unsettled); height-- {
		if x.has(height) {
			x.last = height
		}
	}
	return x.last
}

// First implements [Index].
func (x *KV) First() int64 { return x.first.Load() }

// Next implements [Index].
func (x *KV) Next() <-chan struct{} { return x.written.Next() }

// Tx implements [Index]. It waits for nothing, since it may be called under the application's lock.
func (x *KV) Tx(_ context.Context, hash []byte) (*abci.TxResult, Span, error) {
	executed, filled := x.executed(), x.filled.Load()
	searched := Span{x.first.Load(), x.Last()}
	found, err := x.txs.Get(hash)
	if found == nil && err == nil && (searched.Last < executed-1 || !filled) {
		err = ErrFilling
	}
	return found, searched, err
}

// Txs implements [Index].
func (x *KV) Txs(ctx context.Context, q *query.Query) ([]*abci.TxResult, error) {
	return searchKV(ctx, x, q, cmttypes.TxHeightKey, x.txs.Search)
}

// Blocks implements [Index].
func (x *KV) Blocks(ctx context.Context, q *query.Query) ([]int64, error) {
	return searchKV(ctx, x, q, cmttypes.BlockHeightKey, x.events.Search)
}

func searchKV[T any](ctx context.Context, x *KV, q *query.Query, heightKey string, search func(context.Context, *query.Query) ([]T, error)) ([]T, error) {
	sought, _ := HeightsSought(q, heightKey) // CometBFT reads more kinds of bound
	filled, first := x.filled.Load(), x.first.Load()
	if !filled && sought.First < first {
		return nil, ErrFilling
	}
	if base := x.blocks.Base(); base > 0 {
		if err := RefuseUnindexed(sought, Span{base, first - 1}, heightKey); err != nil {
			return nil, err
		}
	}
	found, err := search(ctx, q)
	return found, cmp.Or(err, ctx.Err()) // CometBFT gives what it has so far, with no error, once ctx ends
}
