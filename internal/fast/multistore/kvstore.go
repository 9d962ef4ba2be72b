package multistore

import (
	"errors"
	"sync/atomic"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/dbadapter"
	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

// kvStore is one tree as the SDK sees it, in the working version or a committed one.
type kvStore struct {
	name     string
	reader   reader
	writer   *tree.Tree // nil if the version is committed
	owner    *Store     // likewise
	manifest func() tree.Manifest
	// lastCached is how many keys the last block had in its cache.
	lastCached atomic.Int32
}

type reader interface {
	Get(key []byte) ([]byte, error)
	Iterator(start, end []byte, ascending bool) *tree.Iterator
}

var errCommitted = errors.New("a committed version cannot be written")

func (s *Store) workingTree(name string) *kvStore {
	working := s.db.Tree(name)
	return &kvStore{name: name, reader: working, writer: working, owner: s, manifest: s.db.Latest}
}

// committedTree returns an empty store if the tree was added after the view's version.
func committedTree(view *tree.View, name string) *kvStore {
	store := &kvStore{name: name, manifest: view.Manifest}
	if committed := view.Tree(name); committed != nil {
		store.reader = committed
	}
	return store
}

func (k *kvStore) check(err error) {
	switch {
	case err == nil:
	case k.owner != nil:
		k.owner.fail(err)
	default:
		panic(err) // it fails one query
	}
}

// checkRead lets a reader fail alone whose version has been pruned. That is a simulation, which reads
// the working version beside the blocks and has outlasted it. A block's own version is the latest.
func (k *kvStore) checkRead(err error) {
	if errors.Is(err, tree.ErrNoVersion) {
		panic(err)
	}
	k.check(err)
}

func (k *kvStore) Get(key []byte) []byte {
	if k.reader == nil {
		return nil
	}
	value, err := k.reader.Get(key)
	k.checkRead(err)
	return value
}

func (k *kvStore) Has(key []byte) bool { return k.Get(key) != nil }

func (k *kvStore) Set(key, value []byte) {
	types.AssertValidKey(key)
	types.AssertValidValue(value)
	k.check(k.writable().Set(key, value))
}

func (k *kvStore) Delete(key []byte) { k.check(k.writable().Delete(key)) }

func (k *kvStore) writable() *tree.Tree {
	if k.writer == nil {
		panic(errCommitted)
	}
	return k.writer
}

func (k *kvStore) Iterator(start, end []byte) types.Iterator { return k.iterator(start, end, true) }
func (k *kvStore) ReverseIterator(start, end []byte) types.Iterator {
	return k.iterator(start, end, false)
}

func (k *kvStore) iterator(start, end []byte, ascending bool) types.Iterator {
	if k.reader == nil {
		return dbadapter.Store{DB: dbm.NewMemDB()}.Iterator(nil, nil)
	}
	entries := k.reader.Iterator(start, end, ascending)
	k.checkRead(entries.Error())
	return checkedIterator{entries, k}
}

// checkedIterator does not let a failed read pass for the end: hardly any module asks an iterator for its error.
type checkedIterator struct {
	*tree.Iterator
	store *kvStore
}

func (i checkedIterator) Next() {
	i.Iterator.Next()
	i.store.checkRead(i.Error())
}

func (*kvStore) GetStoreType() types.StoreType { return types.StoreTypeIAVL }
func (k *kvStore) CacheWrap() types.CacheWrap  { return cachekv.NewStore(k) }

func (k *kvStore) LastCommitID() types.CommitID {
	manifest := k.manifest()
	return types.CommitID{Version: manifest.Version, Hash: rootHash(manifest, k.name)}
}

func (k *kvStore) WorkingHash() []byte {
	if k.owner == nil {
		return k.LastCommitID().Hash
	}
	return rootHash(k.owner.db.Working(), k.name)
}

func rootHash(manifest tree.Manifest, name string) []byte {
	for _, root := range manifest.Roots {
		if root.Name == name {
			return root.Hash[:]
		}
	}
	return nil
}

const notAlone = "the trees are committed and pruned together, by the multistore"

func (*kvStore) Commit() types.CommitID                  { panic(notAlone) }
func (*kvStore) SetPruning(pruningtypes.PruningOptions)  { panic(notAlone) }
func (*kvStore) GetPruning() pruningtypes.PruningOptions { panic(notAlone) }
