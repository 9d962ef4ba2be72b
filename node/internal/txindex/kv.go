package txindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/wait"
)

// KV is CometBFT's kv index, as a stock node or an earlier release has left it. It may be the only copy of pruned blocks' transactions,
// so it stays, and CometBFT's own code searches it. No later block is added. But CometBFT indexed a block once, some time
// after its commit, so a crash left a hole for good: KV fills holes in, and keeps track of which blocks are indexed.
type KV struct {
	db     dbm.DB
	txs    comet.TxIndexer
	events comet.BlockIndexer
	blocks comet.Blocks
	states comet.StateStore
	last   int64

	mostMatches int

	first  atomic.Int64 // from which every block is indexed
	filled atomic.Bool  // first is as low as it can get
	left   atomic.Bool  // leftKey is written
}

// openFormerKV returns nil if the index has no block.
func openFormerKV(db dbm.DB, chain Chain) (*KV, error) {
	x := &KV{db: db, blocks: chain.Blocks, states: chain.States, mostMatches: mostKVMatches}
	x.txs, x.events = comet.NewKVIndexers(resultsDB{db})
	var err error
	if x.last, err = lastBegun(db, chain.Executed()); err != nil || x.last == 0 {
		return nil, err
	}
	if x.first.Store(x.last + 1); !x.has(x.last) { // now, while a node that discards results may still have these
		_, err = x.index(x.last, chain.results(x.last))
	}
	return x, err
}

// lastBegun returns the index's last block up to a height, or 0.
func lastBegun(db dbm.DB, upTo int64) (last int64, _ error) {
	events := dbm.NewPrefixDB(db, []byte(comet.BlockEventsPrefix))
	begun, err := events.ReverseIterator(blockKey(cmttypes.BlockHeightKey, int64(0)), blockKey(cmttypes.BlockHeightKey, upTo+1))
	if err != nil {
		return 0, err
	}
	if begun.Valid() {
		last = heightIn(begun.Value())
	}
	return last, errors.Join(begun.Error(), begun.Close())
}

// reach is the last block that it has, or 0 if there is no such index.
func (x *KV) reach() int64 {
	if x == nil {
		return 0
	}
	return x.last
}

// leave notes, once, that the node has committed a block after the index's last. A repair then keeps that one.
func (x *KV) leave(committed int64) error {
	if x == nil || committed <= x.last || x.left.Swap(true) {
		return nil
	}
	return noteLeft(x.db, x.last)
}

// span is the blocks that it is known to have all of, up to its last.
func (x *KV) span() Span {
	if x == nil {
		return Span{1, 0}
	}
	return Span{x.first.Load(), x.last}
}

// spanKey is like none of CometBFT's keys, which are hashes or begin with an event's name.
var spanKey = []byte("\x00indexed span")

// Run fills the index in. Then it notes which blocks are indexed, so that the next start need not go
// through them before it answers a search. The note is in the index's own database, and is lost with it.
// It goes on from a block that may only have been empty, if the archive comes by its header.
func (x *KV) Run(ctx context.Context, report func(error)) {
	for more := true; more; more = x.awaitHeader(ctx, x.first.Load()-1) {
		err := x.fill(ctx)
		if err == nil {
			err = x.db.Set(spanKey, noteOf(x.span()))
		}
		if err != nil {
			if ctx.Err() == nil {
				report(err)
			}
			return
		}
	}
}

// awaitHeader returns true once a header shows that nothing of a block is missing, and false if none can.
func (x *KV) awaitHeader(ctx context.Context, height int64) bool {
	for height > 0 && x.begun(height) && wait.Sleep(ctx, time.Second) {
		if x.blocks.LoadBlockMeta(height) != nil {
			return x.filed(height)
		}
	}
	return false
}

// fill goes back through the blocks, as far as they are indexed or can be. It checks
// each that the note does not name: any earlier process may have left a hole, whatever kind of node it was.
func (x *KV) fill(ctx context.Context) error {
	known := remembered(x.db)
	for height := x.last; height > 0; height-- {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if known.First <= height && height <= known.Last {
			height = known.First
		} else if !x.has(height) {
			var results *abci.ResponseFinalizeBlock
			leniently(func() { results, _ = x.states.LoadFinalizeBlockResponse(height) })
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
// Where there is no such key only the block's header can tell that none is missing, and that may be gone.
func (x *KV) filed(height int64) bool {
	keys, err := dbm.IteratePrefix(x.db, txsOf(height))
	if err != nil {
		return false
	}
	some := keys.Valid()
	if errors.Join(keys.Error(), keys.Close()) == nil && some {
		return true
	}
	meta := x.blocks.LoadBlockMeta(height) // which has no count if it is the archive's
	return meta != nil && bytes.Equal(meta.Header.DataHash, cmttypes.Txs{}.Hash())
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
	var block *cmttypes.Block
	leniently(func() { block = x.blocks.LoadBlock(height) })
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
