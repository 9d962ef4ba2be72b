package datadir

import (
	"cmp"
	"fmt"
	"strings"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	"cosmossdk.io/store/wrapper"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/cosmos/iavl"

	"example.org/changeover/internal/compat/cosmos"
)

// missingNode is in IAVL's error, for which it has no value.
const missingNode = "Value missing for key"

// FindHole returns [Damage] if stock IAVL lacks a part of the version that it has noted as its latest. It is for an application
// that has failed, which a wrong binary does in the same places, so it goes by the database alone. It reads
// only the roots, unless the failure speaks of a missing node.
func FindHole(db appdb.DB, failure string) error {
	return findHoleAt(db, 0, strings.Contains(failure, missingNode))
}

// findHoleAt takes the latest height if it is given none above zero.
func findHoleAt(db appdb.DB, height int64, everyNode bool) error {
	latest := rootmulti.GetLatestVersion(db)
	if latest == 0 {
		return nil
	}
	if height <= 0 {
		height = latest
	}
	committed, err := cosmos.NewRootStore(db, log.NewNopLogger()).GetCommitInfo(height)
	if err != nil {
		return err
	}
	for _, info := range committed.StoreInfos {
		if info.CommitId.Version <= 0 { // it is not IAVL
			continue
		}
		store := &watchedDB{DB: appdb.NewPrefixDB(db, storePrefix(info.Name))}
		if isWhole(store, info.CommitId.Version, everyNode) {
			continue
		}
		if height != latest {
			return cmp.Or(store.failure, fmt.Errorf("store %s lacks some or all of height %d, which may have been pruned", info.Name, height))
		}
		return cmp.Or[error](store.failure, Damage{Application, fmt.Errorf("%w: store %s lacks a part of height %d", errDamaged, info.Name, height)})
	}
	return nil
}

// isWhole counts the keys, since IAVL's iterator takes a missing node for the end.
func isWhole(store appdb.DB, version int64, everyNode bool) bool {
	tree, err := iavl.NewMutableTree(wrapper.NewDBWrapper(store), 0, true, log.NewNopLogger()).GetImmutable(version)
	if err != nil || !everyNode || tree.Size() == 0 {
		return err == nil
	}
	entries, keys := iavl.NewIterator(nil, nil, true, tree), int64(0)
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		keys++
	}
	return keys == tree.Size()
}

// watchedDB tells a read that failed from a node that is absent.
type watchedDB struct {
	appdb.DB
	failure error
}

func (w *watchedDB) Get(key []byte) ([]byte, error) {
	value, err := w.DB.Get(key)
	w.failure = cmp.Or(w.failure, err)
	return value, err
}
