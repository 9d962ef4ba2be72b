package pool

import (
	"sync"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"

	"example.org/changeover/internal/branch"
)

// iavlLock keeps readers of committed versions out of stock IAVL while a block is written to it, since that
// changes the nodes that it shares with them. Each read takes it by itself, so that no reader holds up a block.
// It is nil on the chunked store, whose versions share nothing that changes.
type iavlLock struct{ mu sync.RWMutex }

func newIAVLLock(store storetypes.CommitMultiStore) *iavlLock {
	if _, stock := store.(*rootmulti.Store); stock {
		return &iavlLock{}
	}
	return nil
}

func (l *iavlLock) write() (done func()) {
	if l == nil {
		return func() {}
	}
	l.mu.Lock()
	return l.mu.Unlock
}

func (l *iavlLock) read() (done func()) {
	if l == nil {
		return func() {}
	}
	l.mu.RLock()
	return l.mu.RUnlock
}

// guard returns a committed version whose reads take the lock. Only its branches may be written to.
func (l *iavlLock) guard(version storetypes.MultiStore) storetypes.MultiStore {
	if l == nil {
		return version
	}
	var stores sync.Map
	return branch.ReadThrough(version, func(key storetypes.StoreKey) storetypes.KVStore {
		store, ok := stores.Load(key)
		if !ok {
			store, _ = stores.LoadOrStore(key, guardedStore{version.GetKVStore(key), l, new(sync.Map)})
		}
		return store.(storetypes.KVStore)
	})
}

type guardedStore struct {
	storetypes.KVStore
	lock *iavlLock
	// known is what has been read. To read that again waits neither for a block nor for another reader's disk.
	known *sync.Map
}

// CacheWrap is how SDK 0.54 branches a store. That of the store within would go around the lock.
func (s guardedStore) CacheWrap() storetypes.CacheWrap { return cachekv.NewStore(s) }

func (s guardedStore) Get(key []byte) []byte {
	if value, ok := s.known.Load(string(key)); ok {
		return value.([]byte)
	}
	defer s.lock.read()()
	value := s.KVStore.Get(key)
	s.known.Store(string(key), value)
	return value
}

func (s guardedStore) Has(key []byte) bool { return s.Get(key) != nil }

func (s guardedStore) Iterator(start, end []byte) storetypes.Iterator {
	defer s.lock.read()()
	return guardedIterator{s.KVStore.Iterator(start, end), s.lock}
}

func (s guardedStore) ReverseIterator(start, end []byte) storetypes.Iterator {
	defer s.lock.read()()
	return guardedIterator{s.KVStore.ReverseIterator(start, end), s.lock}
}

type guardedIterator struct {
	storetypes.Iterator
	lock *iavlLock
}

func (i guardedIterator) Next() {
	defer i.lock.read()()
	i.Iterator.Next()
}

// Guard returns a branch of a committed version that may be read while a block is written.
func (p *Pool) Guard(version storetypes.MultiStore) storetypes.MultiStore {
	if p.ledger.iavl == nil {
		return version
	}
	return p.ledger.iavl.guard(version).CacheMultiStore()
}

// Reading comes before any other read of the store, and keeps blocks from being written until done is called.
func (p *Pool) Reading() (done func()) { return p.ledger.iavl.read() }
