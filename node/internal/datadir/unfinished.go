package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	"cosmossdk.io/store/wrapper"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/cosmos/iavl"

	"example.org/changeover/internal/compat/cosmos"
)

// The stock multistore keeps a store under "s/k:NAME/". There IAVL keeps its nodes, under "s", their version and a number, which
// is 1 for the root. It may keep an index of the latest values under "f", with a note that ends in the version of that index.
const (
	storesPrefix = "s/k:"
	nodesPrefix  = "s"
	indexPrefix  = "f"
	indexNote    = "mstorage_version"
)

// It keeps the record of each commit under "s/" and the height in decimal, which is between these keys.
const commitsFrom, commitsTo = "s/0", "s/:"

// deletedAtOnce bounds the memory that a deletion takes, which may be of a whole state.
const deletedAtOnce = 1 << 18

// DropUnfinishedStores deletes from stock IAVL what a commit that was cut short has left half written, so that its block can be
// executed again. It returns the stores that had any. It may read a whole index.
//
// The SDK commits store by store, and notes the height last. After a crash it loads each store at
// the noted height, but a new one at whatever it holds. The block that made that store, an upgrade
// or the chain's first, would run again on its own results, and the node could never start.
//
// IAVL in turn writes a version in parts: first its index, then its nodes, and last its root. It takes any node
// for a sign that the whole version is there, and it believes an index that has half of the next version.
func DropUnfinishedStores(db appdb.DB) (dropped []string, err error) {
	committed, err := lastCommit(db)
	if err != nil {
		return nil, err
	}
	for _, info := range committed.StoreInfos {
		if had, err := dropUnfinishedVersion(appdb.NewPrefixDB(db, storePrefix(info.Name)), info.CommitId.Version); err != nil {
			return nil, fmt.Errorf("store %s: %w", info.Name, err)
		} else if had {
			dropped = append(dropped, info.Name)
		}
	}
	uncommitted, err := DropUncommittedStores(db)
	return append(dropped, uncommitted...), err
}

// DropUncommittedStores is the part of that which is cheap, and is needed though no commit was cut short: the binary
// from before an upgrade rolls back only the stores that it knows. It deletes those that begin above the noted height,
// and all of them if nothing was ever committed, as when the restore of a snapshot was cut short.
func DropUncommittedStores(db appdb.DB) (dropped []string, err error) {
	committed, err := lastCommit(db)
	if err != nil {
		return nil, err
	}
	names, err := storeNames(db)
	if err != nil || len(names) == 0 {
		return nil, err
	}
	if committed.Version == 0 {
		if record, err := firstKey(db, []byte(commitsFrom), []byte(commitsTo)); record != nil || err != nil {
			return nil, err // a whole history, of which only the note is lost
		}
		return names, deleteAll(appdb.NewPrefixDB(db, []byte(storesPrefix)))
	}
	for _, name := range names {
		// A committed store's name may have a slash, and so begin with this one.
		if slices.ContainsFunc(committed.StoreInfos, func(info storetypes.StoreInfo) bool {
			return bytes.HasPrefix(storePrefix(info.Name), storePrefix(name))
		}) {
			continue
		}
		store := appdb.NewPrefixDB(db, storePrefix(name))
		unfinished, err := holdsOnlyVersionsAbove(store, committed.Version)
		if unfinished {
			dropped, err = append(dropped, name), deleteAll(store)
		}
		if err != nil {
			return nil, err
		}
	}
	return dropped, nil
}

// lastCommit is empty if there has been none.
func lastCommit(db appdb.DB) (*storetypes.CommitInfo, error) {
	height := rootmulti.GetLatestVersion(db)
	if height == 0 {
		return &storetypes.CommitInfo{}, nil
	}
	return cosmos.NewRootStore(db, log.NewNopLogger()).GetCommitInfo(height)
}

func storePrefix(name string) []byte { return []byte(storesPrefix + name + "/") }

func nodesOf(version int64) []byte {
	return binary.BigEndian.AppendUint64([]byte(nodesPrefix), uint64(version))
}

func hasRoot(store appdb.DB, version int64) (bool, error) {
	return store.Has(binary.BigEndian.AppendUint32(nodesOf(version), 1))
}

// storeNames returns each name only up to its first slash.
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

// dropUnfinishedVersion leaves a next version that is whole: IAVL finds that the block comes to the same again.
func dropUnfinishedVersion(store appdb.DB, committed int64) (had bool, _ error) {
	if committed <= 0 { // it is not IAVL
		return false, nil
	}
	next := appdb.NewPrefixDB(store, nodesOf(committed+1))
	if whole, err := hasRoot(store, committed+1); whole || err != nil {
		return false, err
	}
	node, err := firstKey(next, nil, nil)
	if err != nil {
		return false, err
	}
	if node == nil {
		if half, err := indexIsHalfNew(store, committed); !half || err != nil {
			return false, err
		}
	}
	if err := store.Delete([]byte(indexNote)); err != nil { // so IAVL makes the index again
		return false, err
	}
	return true, deleteAll(next)
}

// indexIsHalfNew looks for a later value, and counts the keys, since a deletion leaves no other trace.
func indexIsHalfNew(store appdb.DB, committed int64) (bool, error) {
	note, err := store.Get([]byte(indexNote))
	if err != nil || !bytes.HasSuffix(note, strconv.AppendInt([]byte("-"), committed, 10)) {
		return false, err // IAVL believes no index but that of its latest version
	}
	tree, err := iavl.NewMutableTree(wrapper.NewDBWrapper(store), 0, true, log.NewNopLogger()).GetImmutable(committed)
	if err != nil {
		return false, err
	}
	var keys int64
	old, err := every(appdb.NewPrefixDB(store, []byte(indexPrefix)), func(_, value []byte) bool {
		keys++
		return indexedAt(value) <= committed
	})
	return !old || keys != tree.Size(), err
}

func indexedAt(value []byte) int64 {
	version, _ := binary.Varint(value)
	return version
}

// holdsOnlyVersionsAbove is false if there is any key that those commits would not have written.
// That may be the history of a store that was removed, or belong to one whose name goes on after a slash.
func holdsOnlyVersionsAbove(store appdb.DB, height int64) (bool, error) {
	return every(store, func(key, value []byte) bool {
		if bytes.HasPrefix(key, []byte(indexPrefix)) {
			return indexedAt(value) > height || indexedAt(value) == 1 // IAVL counts from 1 here, whatever the first version
		}
		if node, ok := bytes.CutPrefix(key, []byte(nodesPrefix)); ok && len(node) == 8+4 {
			return int64(binary.BigEndian.Uint64(node)) > height
		}
		return string(key) == indexNote
	})
}

func every(db appdb.DB, holds func(key, value []byte) bool) (bool, error) {
	entries, err := db.Iterator(nil, nil)
	if err != nil {
		return false, err
	}
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		if !holds(entries.Key(), entries.Value()) {
			return false, nil
		}
	}
	return entries.Error() == nil, entries.Error()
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

// deleteAll may be cut short. The next start then finds the rest as unfinished as the whole was.
func deleteAll(store appdb.DB) error {
	next, err := deleteSome(store, nil)
	for next != nil && err == nil {
		next, err = deleteSome(store, next)
	}
	return err
}

// deleteSome returns the first key that it has left, if any.
func deleteSome(store appdb.DB, from []byte) (next []byte, _ error) {
	entries, err := store.Iterator(from, nil)
	if err != nil {
		return nil, err
	}
	batch := store.NewBatch()
	defer batch.Close()
	for count := 0; entries.Valid() && err == nil && count < deletedAtOnce; count++ {
		err = batch.Delete(entries.Key())
		entries.Next()
	}
	if entries.Valid() {
		next = slices.Clone(entries.Key())
	}
	if err := errors.Join(err, entries.Error(), entries.Close()); err != nil {
		return nil, err
	}
	return next, batch.WriteSync()
}
