package replay

import (
	"bytes"
	"io"
	"sync"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	"github.com/tidwall/btree"
)

// An entry is a key and its value. Among writes, one with a nil value is a deletion.
type entry struct{ key, value []byte }

type entries = btree.BTreeG[entry]

func newEntries() *entries {
	return btree.NewBTreeGOptions(func(a, b entry) bool { return bytes.Compare(a.key, b.key) < 0 }, btree.Options{NoLocks: true, Degree: 8})
}

// state has every store's entries, by its name, and no hashes. A clone costs only what is then written.
type state map[string]*entries

func (s state) clone() state {
	cloned := state{}
	for name, store := range s {
		cloned[name] = store.Copy()
	}
	return cloned
}

func copyState(from *rootmulti.Store) (state, error) {
	copied := state{}
	for name := range from.StoreKeysByName() {
		copied[name] = newEntries()
	}
	return copied, eachTree(from, func(name string, tree storetypes.CommitKVStore) {
		all := tree.Iterator(nil, nil)
		defer all.Close()
		for ; all.Valid(); all.Next() {
			copied[name].Load(entry{all.Key(), all.Value()})
		}
	})
}

// flatStore stands in for a tree, and notes what is written to it.
type flatStore struct {
	storetypes.CommitKVStore // an empty tree, which has the versions

	mu      sync.RWMutex
	entries *entries
	writes  []entry
}

func (s *flatStore) reset(to *entries) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries, s.writes = to, nil
}

func (s *flatStore) Get(key []byte) []byte {
	s.mu.RLock()
	defer s.mu.RUnlock()
	found, _ := s.entries.Get(entry{key: key})
	return found.value
}

func (s *flatStore) Has(key []byte) bool { return s.Get(key) != nil }

func (s *flatStore) Set(key, value []byte) {
	storetypes.AssertValidKey(key)
	storetypes.AssertValidValue(value)
	s.mu.Lock()
	defer s.mu.Unlock()
	e := entry{bytes.Clone(key), bytes.Clone(value)} // or the scout could change them once they had been checked
	s.entries.Set(e)
	s.writes = append(s.writes, e)
}

func (s *flatStore) Delete(key []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if old, found := s.entries.Delete(entry{key: key}); found {
		s.writes = append(s.writes, entry{key: old.key})
	}
}

func (*flatStore) GetStoreType() storetypes.StoreType { return storetypes.StoreTypeDB }

func (s *flatStore) CacheWrap() storetypes.CacheWrap { return cachekv.NewStore(s) }

func (s *flatStore) CacheWrapWithTrace(io.Writer, storetypes.TraceContext) storetypes.CacheWrap {
	return s.CacheWrap()
}

func (s *flatStore) Iterator(start, end []byte) storetypes.Iterator {
	i := s.iterator(start, end)
	i.step, i.valid = i.at.Next, i.at.Seek(entry{key: start})
	return i
}

func (s *flatStore) ReverseIterator(start, end []byte) storetypes.Iterator {
	i := s.iterator(start, end)
	if i.step = i.at.Prev; end != nil && i.at.Seek(entry{key: end}) {
		i.valid = i.at.Prev()
	} else {
		i.valid = i.at.Last()
	}
	return i
}

func (s *flatStore) iterator(start, end []byte) *iterator {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &iterator{at: s.entries.Copy().Iter(), start: start, end: end}
}

type iterator struct {
	at         btree.IterG[entry]
	step       func() bool
	start, end []byte
	valid      bool
}

func (i *iterator) Valid() bool {
	return i.valid && bytes.Compare(i.Key(), i.start) >= 0 && (i.end == nil || bytes.Compare(i.Key(), i.end) < 0)
}

func (i *iterator) Domain() (start, end []byte) { return i.start, i.end }
func (i *iterator) Next()                       { i.valid = i.step() }
func (i *iterator) Key() []byte                 { return i.at.Item().key }
func (i *iterator) Value() []byte               { return i.at.Item().value }
func (*iterator) Error() error                  { return nil }
func (*iterator) Close() error                  { return nil }
