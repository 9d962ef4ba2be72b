// Package fastindex finds transactions and blocks by hash and by event, in place of CometBFT's kv index.
//
// That one stores each transaction and its result a second time, adds a key for every attribute,
// and is never pruned. This one stores, for each block, a key for each distinct value, which says
// where in the block the value occurs. Whatever that points to is read from the blocks themselves
// and matched against the whole query, so the index can go when they do.
package fastindex

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/node/internal/txindex"
)

// Index is safe for concurrent use.
type Index struct {
	db     dbm.DB
	blocks *blocks
	// stride is how many heights' keys lie together, to be deleted together. 0 stands for all.
	stride int64
	news   chan struct{}

	mu      sync.Mutex
	indexed Span
	moved   chan struct{} // closed when indexed changes
	floor   int64         // below which the results of blocks are missing
}

// Span is a range of heights, both ends included.
type Span = txindex.Span

var metaKey = txindex.FastSpanKey

// Open returns the index of a node that keeps about so many blocks, or all if keep is 0.
func Open(db dbm.DB, chain Chain, keep int64) (*Index, error) {
	x := &Index{db: db, blocks: newBlocks(chain), news: make(chan struct{}, 1), moved: make(chan struct{})}
	if keep > 0 {
		x.stride = max(keep/4, 16)
	}
	meta, err := db.Get(metaKey)
	if err != nil {
		return nil, err
	}
	if len(meta) == 24 && int64(binary.BigEndian.Uint64(meta)) == x.stride {
		x.indexed = Span{First: int64(binary.BigEndian.Uint64(meta[8:])), Last: int64(binary.BigEndian.Uint64(meta[16:]))}
		return x, x.rollBack()
	}
	x.indexed = Span{First: x.blocks.last() + 1, Last: x.blocks.last()}
	if err := db.DeleteSync(metaKey); err != nil { // first, or a later start could take it for the record of what is no longer there
		return nil, err
	}
	return x, errors.Join(db.Delete(txindex.RolledBackKey), x.deleteBelow([]byte{postingsPrefix + 1}))
}

// rollBack has the blocks that were executed again posted again. Their former postings point to what no longer matches, and do no harm.
func (x *Index) rollBack() error {
	word, err := x.db.Get(txindex.RolledBackKey)
	if err != nil || len(word) != 8 {
		return err
	}
	if height := int64(binary.BigEndian.Uint64(word)); height < x.indexed.Last {
		if err := x.write(nil, Span{First: min(x.indexed.First, height+1), Last: height}); err != nil {
			return err
		}
	}
	return x.db.Delete(txindex.RolledBackKey)
}

// Add is told of each block as it is committed. It does not wait for the disk.
func (x *Index) Add(height int64, txs [][]byte, results *abci.ResponseFinalizeBlock) {
	x.blocks.add(height, txs, results)
	select {
	case x.news <- struct{}{}:
	default:
	}
}

// Run keeps the index level with the blocks until ctx ends. The newest come first, and then any
// older ones that it lacks, so a crash or a lost index costs only time.
func (x *Index) Run(ctx context.Context, report func(error)) {
	for ctx.Err() == nil {
		more, err := x.step()
		var retry <-chan time.Time
		if err != nil {
			report(err)
			retry = time.After(time.Second)
		} else if more {
			continue
		}
		select {
		case <-ctx.Done():
		case <-x.news:
		case <-retry:
		}
	}
}

func (x *Index) step() (more bool, err error) {
	have, first := x.span(), x.First()
	switch {
	case have.Last+1 < first: // the node has jumped
		return true, x.write(nil, Span{First: first, Last: first - 1})
	case have.Last < x.blocks.last():
		if b := x.blocks.get(have.Last + 1); b != nil {
			return true, x.write(b, Span{First: have.First, Last: b.height})
		}
		x.setFloor(have.Last + 2)
		return true, nil
	case have.First > first:
		if b := x.blocks.get(have.First - 1); b != nil {
			return true, x.write(b, Span{First: b.height, Last: have.Last})
		}
		x.setFloor(have.First)
		return true, nil
	case x.generation(have.First) < x.generation(first):
		if err := x.write(nil, Span{First: first, Last: have.Last}); err != nil {
			return false, err
		}
		return true, x.deleteBelow(generationKey(x.generation(first)))
	}
	return false, nil
}

// First is the oldest block that can be read.
func (x *Index) First() int64 {
	first := x.blocks.first()
	x.mu.Lock()
	defer x.mu.Unlock()
	return max(first, x.floor)
}

func (x *Index) setFloor(height int64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.floor = height
}

// Last returns the last block that is indexed.
func (x *Index) Last() int64 { return x.span().Last }

// Next is closed when the index next changes.
func (x *Index) Next() <-chan struct{} {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.moved
}

func (x *Index) span() Span {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.indexed
}

// write saves a block's keys, if there is one, and then the span that they complete.
func (x *Index) write(b *block, span Span) error {
	if b != nil {
		if err := x.post(b); err != nil {
			return err
		}
	}
	var meta []byte
	for _, number := range []int64{x.stride, span.First, span.Last} {
		meta = binary.BigEndian.AppendUint64(meta, uint64(number))
	}
	if err := x.db.Set(metaKey, meta); err != nil {
		return err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	close(x.moved)
	x.indexed, x.moved = span, make(chan struct{})
	return nil
}

// settled waits a little for the last block to be indexed, and returns what is.
func (x *Index) settled() Span {
	last, patience := x.blocks.last(), time.After(time.Second)
	for {
		x.mu.Lock()
		indexed, moved := x.indexed, x.moved
		x.mu.Unlock()
		if indexed.Last >= last {
			return indexed
		}
		select {
		case <-moved:
		case <-patience:
			return indexed
		}
	}
}
