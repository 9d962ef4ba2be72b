package branch

import (
	"bytes"
	"cmp"
	"sync"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/types"
)

// fewKeys is several times what a payment reads or writes of one store.
const fewKeys = 16

// overlay holds a few writes back from a cache, in a list. The SDK's own cache builds two maps and a tree for them.
// One that is iterated over, or has many writes or reads, turns into the SDK's.
//
// It writes to its parent in no particular order, which only a tree would mind.
type overlay struct {
	mu     sync.Mutex
	parent asFirstRead
	writes entries
	grown  *cachekv.Store
	room   [8]entry
}

// asFirstRead is a store that goes on giving what was read of it, though it may have been written to since.
// The SDK's cache does so, and a node on stock IAVL must compute the same even from a module that mixes up its contexts.
type asFirstRead struct {
	types.KVStore
	reads entries
}

func (s *asFirstRead) Get(key []byte) []byte {
	if read := s.reads.find(key); read != nil {
		return read.value
	}
	return s.KVStore.Get(key)
}

// entry has a nil value if its key is absent, or deleted.
type entry struct{ key, value []byte }

type entries []entry

func (list entries) find(key []byte) *entry {
	for i := range list {
		if bytes.Equal(list[i].key, key) {
			return &list[i]
		}
	}
	return nil
}

func newOverlay(parent types.KVStore) *overlay {
	o := &overlay{}
	o.parent, o.writes = asFirstRead{parent, o.room[:0:4]}, o.room[4:4]
	return o
}

func (o *overlay) Get(key []byte) []byte {
	types.AssertValidKey(key)
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.grown != nil {
		return o.grown.Get(key)
	}
	if known := cmp.Or(o.writes.find(key), o.parent.reads.find(key)); known != nil {
		return known.value
	}
	if len(o.parent.reads) == fewKeys {
		return o.grow().Get(key)
	}
	value := o.parent.KVStore.Get(key)
	o.parent.reads = append(o.parent.reads, entry{bytes.Clone(key), value})
	return value
}

func (o *overlay) Has(key []byte) bool { return o.Get(key) != nil }

func (o *overlay) Set(key, value []byte) {
	types.AssertValidValue(value)
	o.put(entry{key, value})
}

func (o *overlay) Delete(key []byte) { o.put(entry{key, nil}) }

func (o *overlay) put(w entry) {
	types.AssertValidKey(w.key)
	o.mu.Lock()
	defer o.mu.Unlock()
	switch earlier := o.writes.find(w.key); {
	case earlier != nil:
		earlier.value = w.value
	case o.grown == nil && len(o.writes) < fewKeys:
		o.writes = append(o.writes, entry{bytes.Clone(w.key), w.value})
	default:
		w.to(o.grow())
	}
}

func (w entry) to(store types.KVStore) {
	if w.value == nil {
		store.Delete(w.key)
	} else {
		store.Set(w.key, w.value)
	}
}

func (o *overlay) grow() *cachekv.Store {
	if o.grown == nil {
		o.grown = cachekv.NewStore(&o.parent)
		o.moveTo(o.grown)
	}
	return o.grown
}

func (o *overlay) moveTo(store types.KVStore) {
	for _, w := range o.writes {
		w.to(store)
	}
	o.writes = o.writes[:0]
}

func (o *overlay) Write() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parent.reads = o.parent.reads[:0]
	if o.moveTo(o.parent.KVStore); o.grown != nil {
		o.grown.Write()
	}
}

func (o *overlay) Iterator(start, end []byte) types.Iterator {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.grow().Iterator(start, end)
}

func (o *overlay) ReverseIterator(start, end []byte) types.Iterator {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.grow().ReverseIterator(start, end)
}

func (o *overlay) GetStoreType() types.StoreType { return o.parent.GetStoreType() }
func (o *overlay) CacheWrap() types.CacheWrap    { return newOverlay(o) }
