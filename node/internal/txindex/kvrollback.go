package txindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/google/orderedcode"

	"example.org/changeover/internal/compat/comet"
)

// The blocks above a node's state are yet to be executed. If an index has any, they were rolled back, and may come out otherwise
// this time. Once they have been executed again nothing shows that, so an index is rolled back first, and durably.

// TruncateKVAbove deletes from a kv index that is not open all that it has above a height. If it is interrupted, it can be run again.
func TruncateKVAbove(db dbm.DB, states comet.StateStore, height int64) error {
	if known := remembered(db); known.Last > height {
		if err := db.SetSync(spanKey, noteOf(Span{min(known.First, height+1), height})); err != nil {
			return err
		}
	}
	events := dbm.NewPrefixDB(db, []byte(comet.BlockEventsPrefix))
	var begun []int64
	if err := scan(events, blockKey(cmttypes.BlockHeightKey, height+1), blockKey(cmttypes.BlockHeightKey, int64(math.MaxInt64)), func(_, value []byte) {
		begun = append(begun, heightIn(value))
	}); err != nil {
		return err
	}
	if err := dropTxs(db, height+1); err != nil { // which KV.index may have filed before the block's own events
		return err
	}
	swept := false
	for _, at := range begun {
		results, _ := states.LoadFinalizeBlockResponse(at)
		if results == nil {
			results, _ = states.LoadLastFinalizeBlockResponse(at)
		}
		if results == nil && !swept {
			if err := sweepBlockEvents(events, height); err != nil {
				return err
			}
			swept = true
		}
		if err := dropTxs(db, at); err != nil {
			return err
		}
		if err := dropBlock(events, at, results.GetEvents()); err != nil {
			return err
		}
	}
	return nil
}

// dropTxs finds a block's keys by the results that are filed. One that is filed under an earlier block stays.
func dropTxs(db dbm.DB, height int64) error {
	var doomed, hashes [][]byte
	if err := scanPrefix(db, txsOf(height), func(key, hash []byte) {
		doomed, hashes = append(doomed, key), append(hashes, hash)
	}); err != nil {
		return err
	}
	for _, hash := range hashes {
		filed, err := db.Get(hash)
		if err != nil {
			return err
		}
		var tx abci.TxResult
		if tx.Unmarshal(filed) != nil || tx.Height != height {
			continue
		}
		keys, err := keysOf(db, tx.Result.Events, func(name, value string) []byte {
			return fmt.Appendf(nil, "%s/%s/%d/%d$es$", name, value, height, tx.Index)
		})
		if err != nil {
			return err
		}
		doomed = append(append(doomed, hash), keys...)
	}
	return drop(db, doomed)
}

// dropBlock takes away the key that says that a block has been begun, so it comes last.
func dropBlock(db dbm.DB, height int64, events []abci.Event) error {
	keys, err := keysOf(db, events, func(name, value string) []byte { return blockKey(name, value, height) })
	if err != nil {
		return err
	}
	return drop(db, append(keys, blockKey(cmttypes.BlockHeightKey, height)))
}

// sweepBlockEvents is for blocks whose results are gone. It reads the keys of every block's own events.
func sweepBlockEvents(db dbm.DB, above int64) error {
	var doomed [][]byte
	begun := blockKey(cmttypes.BlockHeightKey)
	if err := scan(db, nil, nil, func(key, value []byte) {
		if heightIn(value) > above && !bytes.HasPrefix(key, begun) {
			doomed = append(doomed, key)
		}
	}); err != nil {
		return err
	}
	return drop(db, doomed)
}

// keysOf looks for the keys of some events, since each ends in a number that only the process that wrote it knew.
func keysOf(db dbm.DB, events []abci.Event, start func(name, value string) []byte) (keys [][]byte, err error) {
	sought := map[string]bool{}
	for _, event := range events {
		for _, attribute := range event.Attributes {
			sought[string(start(event.Type+"."+attribute.Key, attribute.Value))] = true
		}
	}
	for prefix := range sought {
		err = errors.Join(err, scanPrefix(db, []byte(prefix), func(key, _ []byte) {
			keys = append(keys, key)
		}))
	}
	return keys, err
}

func blockKey(parts ...any) []byte {
	key, _ := orderedcode.Append(nil, parts...) // it takes any string or int64
	return key
}

func heightIn(value []byte) int64 {
	height, _ := binary.Varint(value)
	return height
}

func scanPrefix(db dbm.DB, prefix []byte, visit func(key, value []byte)) error {
	limit := slices.Clone(prefix)
	for limit[len(limit)-1] == math.MaxUint8 {
		limit = limit[:len(limit)-1]
	}
	limit[len(limit)-1]++
	return scan(db, prefix, limit, visit)
}

func scan(db dbm.DB, from, limit []byte, visit func(key, value []byte)) error {
	entries, err := db.Iterator(from, limit)
	if err != nil {
		return err
	}
	for ; entries.Valid(); entries.Next() {
		visit(slices.Clone(entries.Key()), slices.Clone(entries.Value()))
	}
	return errors.Join(entries.Error(), entries.Close())
}

// drop deletes all of some keys, or none.
func drop(db dbm.DB, keys [][]byte) error {
	if len(keys) == 0 {
		return nil
	}
	batch := db.NewBatch()
	defer batch.Close()
	for _, key := range keys {
		if err := batch.Delete(key); err != nil {
			return err
		}
	}
	return batch.WriteSync()
}
