package txindex

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"slices"
	"strconv"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// The first release left a block's wrong execution in the index after a rollback, and nothing shows which block that was.

// RebuildKV indexes anew, in a kv index that is not open, each of its blocks whose results the node still has. It adds no later one, which could leave a gap.
// What it has of other blocks cannot be had again, and stays. It reads the whole index, since no result leads to a stale key.
func RebuildKV(ctx context.Context, db dbm.DB, chain Chain) error {
	former, err := openFormerKV(db, chain)
	if err != nil {
		return err
	}
	first, last := max(1, chain.Blocks.Base()), former.reach()
	var held []int64
	for height := first; height <= last && ctx.Err() == nil; height++ {
		if block, results := chain.Blocks.LoadBlock(height), chain.results(height); block != nil && results != nil && len(results.TxResults) == len(block.Txs) {
			held = append(held, height)
		}
	}
	lazy := resultsDB{unsyncedDB{db}}
	if err := sweep(ctx, lazy.DB, held); err != nil {
		return err
	}
	x := &KV{blocks: chain.Blocks}
	x.txs, x.events = comet.NewKVIndexers(lazy)
	for _, height := range held {
		if _, err := x.index(height, chain.results(height)); err != nil {
			return err
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return db.DeleteSync([]byte("no such key")) // a synced write is the only way to sync those before it
}

// sweep deletes every key of some blocks, whose heights are in order.
func sweep(ctx context.Context, db dbm.DB, heights []int64) error {
	const pageKeys = 2500
	for from := []byte{0}; from != nil && ctx.Err() == nil; {
		entries, err := db.Iterator(from, nil)
		if err != nil {
			return err
		}
		var doomed [][]byte
		from = nil
		for read := 0; entries.Valid(); entries.Next() {
			if read++; len(doomed) == pageKeys || read > 100*pageKeys {
				from = slices.Clone(entries.Key())
				break
			}
			if _, found := slices.BinarySearch(heights, heightOfEntry(entries.Key(), entries.Value())); found {
				doomed = append(doomed, slices.Clone(entries.Key()))
			}
		}
		if err := errors.Join(entries.Error(), entries.Close(), drop(db, doomed)); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// eventKeyEnd is the height and the index of a transaction, and the number that CometBFT gave the event.
var eventKeyEnd = regexp.MustCompile(`^(\d+)/\d+(?:\$es\$\d+)?$`)

// heightOfEntry returns 0 for one that is of no block.
func heightOfEntry(key, value []byte) (height int64) {
	if len(value) == cmttypes.TxKeySize { // an event of a transaction, with that one's hash
		start := bytes.LastIndexByte(key[:max(0, bytes.LastIndexByte(key, '/'))], '/')
		if end := eventKeyEnd.FindSubmatch(key[start+1:]); end != nil {
			height, _ = strconv.ParseInt(string(end[1]), 10, 64)
			return height
		}
	}
	var filed abci.TxResult
	if bytes.HasPrefix(key, []byte(comet.BlockEventsPrefix)) {
		return heightIn(value)
	} else if len(key) == cmttypes.TxKeySize && filed.Unmarshal(value) == nil {
		return filed.Height
	}
	return 0
}

// unsyncedDB spares a rebuild the two syncs that CometBFT makes for each block.
type unsyncedDB struct{ dbm.DB }

func (db unsyncedDB) NewBatch() dbm.Batch { return unsyncedBatch{db.DB.NewBatch()} }

type unsyncedBatch struct{ dbm.Batch }

func (b unsyncedBatch) WriteSync() error { return b.Write() }
