// Package branch is a branch of a multistore that costs little to make. The chunked store uses it, and the mempool does over stock IAVL.
package branch

import (
	"errors"
	"sync"

	"cosmossdk.io/store/types"
)

// Branch holds writes back from its parent. The SDK makes two or three for every transaction, and its own
// builds a cache for each of the chain's stores, where a payment touches two. This one builds them on first use.
type Branch struct {
	parent func(types.StoreKey) types.KVStore
	// cacher is nil unless the parent has caches of its own kind.
	cacher Cacher
	// bare is set if it has no caches of its own, and so must not be written to.
	bare bool
	// objectParent gives nil for any key but that of a store of objects. It is nil itself if the SDK has none.
	objectParent func(types.StoreKey) types.Store

	mu      sync.Mutex // simulations branch off the mempool's state while it is in use
	caches  []cache
	objects map[types.StoreKey]types.CacheWrap
}

type cache struct {
	key   types.StoreKey
	store types.CacheKVStore
}

// A Cacher makes the caches of a branch, and writes them to its parent.
type Cacher interface {
	Cache(parent types.KVStore) types.CacheKVStore
	Write([]types.CacheKVStore)
}

// New returns a branch with cacher's caches. Its own branches have the usual ones. objects may be nil.
func New(stores func(types.StoreKey) types.KVStore, objects func(types.StoreKey) types.Store, cacher Cacher) *Branch {
	return &Branch{parent: stores, objectParent: objects, cacher: cacher}
}

// Caches returns those that have been made so far.
func (b *Branch) Caches() []types.CacheKVStore {
	b.mu.Lock()
	defer b.mu.Unlock()
	stores := make([]types.CacheKVStore, len(b.caches))
	for i, cache := range b.caches {
		stores[i] = cache.store
	}
	return stores
}

// ReadThrough returns a version of any multistore, whose stores of bytes are those that stores gives. Its branches are
// this package's, which cost little to make, and only they may be written to.
func ReadThrough(version types.MultiStore, stores func(types.StoreKey) types.KVStore) types.MultiStore {
	return &Branch{parent: stores, bare: true, objectParent: objectsOf(version)}
}

// GetKVStore makes the cache of a store at its first use.
func (b *Branch) GetKVStore(key types.StoreKey) types.KVStore {
	if b.bare {
		return b.parent(key)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, cache := range b.caches {
		if cache.key == key {
			return cache.store
		}
	}
	var store types.CacheKVStore
	if b.cacher != nil {
		store = b.cacher.Cache(b.parent(key))
	} else {
		store = newOverlay(b.parent(key))
	}
	b.caches = append(b.caches, cache{key, store})
	return store
}

func (b *Branch) Write() {
	b.mu.Lock()
	caches := b.caches
	for _, objects := range b.objects {
		objects.Write()
	}
	b.mu.Unlock()
	if b.cacher != nil {
		b.cacher.Write(b.Caches())
		return
	}
	for _, cache := range caches {
		cache.store.Write()
	}
}

// CacheMultiStore returns a branch of the branch.
func (b *Branch) CacheMultiStore() types.CacheMultiStore {
	return &Branch{parent: b.GetKVStore, objectParent: b.object}
}

// CacheMultiStoreWithVersion always fails.
func (*Branch) CacheMultiStoreWithVersion(int64) (types.CacheMultiStore, error) {
	return nil, errors.New("a branch has no versions")
}

func (b *Branch) object(key types.StoreKey) types.Store {
	if b.objectParent == nil {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.objects[key] == nil {
		parent := b.objectParent(key)
		if parent == nil {
			return nil
		}
		if b.objects == nil {
			b.objects = map[types.StoreKey]types.CacheWrap{}
		}
		b.objects[key] = parent.CacheWrap()
	}
	return b.objects[key].(types.Store)
}

// GetStore also gives a store of objects.
func (b *Branch) GetStore(key types.StoreKey) types.Store {
	if objects := b.object(key); objects != nil {
		return objects
	}
	return b.GetKVStore(key)
}

// GetStoreType implements types.Store.
func (*Branch) GetStoreType() types.StoreType { return types.StoreTypeMulti }

// LatestVersion panics, since a branch has no versions.
func (*Branch) LatestVersion() int64 { panic("a branch has no versions") }

// CacheWrap is CacheMultiStore.
func (b *Branch) CacheWrap() types.CacheWrap { return b.CacheMultiStore() }
