package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"cosmossdk.io/log"
	"cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
)

// The stock multistore keeps a store under "s/k:NAME/". There IAVL keeps an index and notes, which
// sort before "n"; any nodes of its old format, from "n" on; and its nodes, under "s" and their version.
const (
	storesPrefix   = "s/k:"
	oldNodesPrefix = "n"
	nodesPrefix    = "s"
)

// DropUnfinishedStores deletes from stock IAVL the stores whose very first commit was cut short,
// and returns their names. firstHeight is that of the chain's first block.
//
// The SDK commits store by store, and notes the height last. After a crash it loads each store at
// the noted height, but a new one at whatever it holds. The block that made that store, an upgrade
// or the chain's first, would run again on its own results, and the node could never start.
func DropUnfinishedStores(db appdb.DB, firstHeight int64) (dropped []string, err error) {
	height, committed := rootmulti.GetLatestVersion(db), &storetypes.CommitInfo{}
	if height > 0 {
		if committed, err = rootmulti.NewStore(db, log.NewNopLogger(), metrics.NewNoOpMetrics()).GetCommitInfo(height); err != nil {
			return nil, err
		}
	}
	names, err := storeNames(db)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if slices.ContainsFunc(committed.StoreInfos, func(info storetypes.StoreInfo) bool { return info.Name == name }) {
			continue
		}
		store := appdb.NewPrefixDB(db, storePrefix(name))
		// Any other version is history: of a store that was removed, say.
		history, err := hasOtherVersion(store, max(height+1, firstHeight))
		if err == nil && !history {
			dropped, err = append(dropped, name), deleteAll(store)
		}
		if err != nil {
			return nil, err
		}
	}
	return dropped, nil
}

func storePrefix(name string) []byte { return []byte(storesPrefix + name + "/") }

func storeNames(db appdb.DB) (names []string, err error) {
	for from := []byte(storesPrefix); ; {
		key, err := firstKey(db, from, storetypes.PrefixEndBytes([]byte(storesPrefix)))
		if key == nil {
			return names, err
		}
		name, _, _ := bytes.Cut(key[len(storesPrefix):], []byte("/"))
		names, from = append(names, string(name)), storetypes.PrefixEndBytes(storePrefix(string(name)))
	}
}

func hasOtherVersion(store appdb.DB, version int64) (bool, error) {
	nodes := binary.BigEndian.AppendUint64([]byte(nodesPrefix), uint64(version))
	before, errBefore := firstKey(store, []byte(oldNodesPrefix), nodes)
	after, errAfter := firstKey(store, storetypes.PrefixEndBytes(nodes), nil)
	return before != nil || after != nil, errors.Join(errBefore, errAfter)
}

func firstKey(db appdb.DB, from, to []byte) ([]byte, error) {
	entries, err := db.Iterator(from, to)
	if err != nil {
		return nil, err
	}
	defer entries.Close()
	if !entries.Valid() {
		return nil, entries.Error()
	}
	return slices.Clone(entries.Key()), nil
}

func deleteAll(store appdb.DB) error {
	entries, err := store.Iterator(nil, nil)
	if err != nil {
		return err
	}
	batch := store.NewBatch()
	defer batch.Close()
	for ; entries.Valid() && err == nil; entries.Next() {
		err = batch.Delete(entries.Key())
	}
	if err := errors.Join(err, entries.Error(), entries.Close()); err != nil {
		return err
	}
	return batch.WriteSync()
}
