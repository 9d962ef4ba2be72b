package multistore

import (
	"errors"
	"io"
	"sync"

	dbm "github.com/cosmos/cosmos-db"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/cachemulti"
	"cosmossdk.io/store/types"
)

// branch holds writes back from its parent. The SDK makes two or three for every transaction, and its own
// builds a cache for each of the chain's stores, where a payment touches two. This one builds them on first use.
type branch struct {
	parent func(types.StoreKey) types.KVStore
	// trees is set if the parent is the store itself. Writing to that takes long, and each tree stands alone.
	trees *Store

	mu     sync.Mutex // simulations branch off the mempool's state while it is in use
	caches []cache
}

type cache struct {
	key   types.StoreKey
	store types.CacheKVStore
}

func (s *Store) branch(now *loaded, parent func(types.StoreKey) types.KVStore) types.CacheMultiStore {
	if !s.TracingEnabled() {
		return &branch{parent: parent, trees: s}
	}
	// Tracing is slow in any case, and the SDK's own branch knows how.
	stores := map[types.StoreKey]types.CacheWrapper{}
	for key := range now.stores {
		stores[key] = parent(key)
	}
	return cachemulti.NewStore(dbm.NewMemDB(), stores, nil, s.tracer, s.tracingContext())
}

func (b *branch) GetKVStore(key types.StoreKey) types.KVStore {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, cache := range b.caches {
		if cache.key == key {
			return cache.store
		}
	}
	var store types.CacheKVStore
	if b.trees != nil {
		store = &warming{CacheKVStore: cachekv.NewStore(b.parent(key)), warm: func(keys [][]byte) { b.trees.warm(key.Name(), keys) }}
	} else {
		store = newOverlay(b.parent(key))
	}
	b.caches = append(b.caches, cache{key, store})
	return store
}

func (b *branch) Write() {
	b.mu.Lock()
	caches := b.caches
	b.mu.Unlock()
	if b.trees != nil {
		writeSideBySide(caches)
		return
	}
	for _, cache := range caches {
		cache.store.Write()
	}
}

// writeSideBySide passes on a store's panic to the caller.
func writeSideBySide(caches []cache) {
	var writers sync.WaitGroup
	panics := make([]any, len(caches))
	for i, cache := range caches {
		writers.Go(func() {
			defer func() { panics[i] = recover() }()
			cache.store.Write()
		})
	}
	writers.Wait()
	for _, failure := range panics {
		if failure != nil {
			panic(failure)
		}
	}
}

func (b *branch) CacheMultiStore() types.CacheMultiStore {
	return &branch{parent: b.GetKVStore}
}

func (*branch) CacheMultiStoreWithVersion(int64) (types.CacheMultiStore, error) {
	return nil, errors.New("a branch has no versions")
}

func (b *branch) GetStore(key types.StoreKey) types.Store { return b.GetKVStore(key) }
func (*branch) GetStoreType() types.StoreType             { return types.StoreTypeMulti }
func (*branch) LatestVersion() int64                      { panic("a branch has no versions") }
func (b *branch) CacheWrap() types.CacheWrap              { return b.CacheMultiStore() }
func (*branch) TracingEnabled() bool                      { return false }

func (b *branch) CacheWrapWithTrace(io.Writer, types.TraceContext) types.CacheWrap {
	return b.CacheWrap()
}

// SetTracer returns the branch as it is: tracing is turned on for the whole multistore, or not at all.
func (b *branch) SetTracer(io.Writer) types.MultiStore                  { return b }
func (b *branch) SetTracingContext(types.TraceContext) types.MultiStore { return b }
