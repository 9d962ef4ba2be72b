package multistore

import (
	"errors"
	"sync"

	"cosmossdk.io/store/types"

	"example.org/changeover/internal/fast/tree"
)

// branch holds writes back from its parent. The SDK makes two or three for every transaction, and its own
// builds a cache for each of the chain's stores, where a payment touches two. This one builds them on first use.
type branch struct {
	parent func(types.StoreKey) types.KVStore
	// trees is set if the parent is the store itself. Writing to that takes long, and each tree stands alone.
	trees bool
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

// ReadThrough returns a version of any multistore, whose stores of bytes are those that stores gives. Its branches are
// this package's, which cost little to make, and only they may be written to.
func ReadThrough(version types.MultiStore, stores func(types.StoreKey) types.KVStore) types.MultiStore {
	return &branch{parent: stores, bare: true, objectParent: objectsOf(version)}
}

func (b *branch) GetKVStore(key types.StoreKey) types.KVStore {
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
	if b.trees {
		store = newBlockCache(b.parent(key))
	} else {
		store = newOverlay(b.parent(key))
	}
	b.caches = append(b.caches, cache{key, store})
	return store
}

func (b *branch) Write() {
	b.mu.Lock()
	caches := b.caches
	for _, objects := range b.objects {
		objects.Write()
	}
	b.mu.Unlock()
	if b.trees {
		sideBySide(caches, types.CacheKVStore.Write)
		return
	}
	for _, cache := range caches {
		cache.store.Write()
	}
}

// Prepare has the trees work out and hash what Write would do now, and changes nothing. Write then has next to nothing
// left to do, for each store that has not been written to since. It is for a block that is executed while it is voted on.
func (b *branch) Prepare() {
	b.mu.Lock()
	caches := b.caches
	b.mu.Unlock()
	sideBySide(caches, func(store types.CacheKVStore) {
		if cache, ok := store.(*blockCache); ok {
			cache.prepare()
		}
	})
}

// PreparedHash is the app hash that Write would lead to. It is nil unless all that is to be written has been prepared.
func (b *branch) PreparedHash() []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	var writes []*tree.Prepared
	for _, c := range b.caches {
		if cache, ok := c.store.(*blockCache); ok {
			if prepared, whole := cache.preparedWrite(); !whole {
				return nil
			} else if prepared != nil {
				writes = append(writes, prepared)
			}
		}
	}
	if len(writes) == 0 {
		return nil
	}
	return commitID(tree.Foresee(writes)).Hash
}

// sideBySide passes on a store's panic to the caller.
func sideBySide(caches []cache, do func(types.CacheKVStore)) {
	var writers sync.WaitGroup
	panics := make([]any, len(caches))
	for i, cache := range caches {
		writers.Go(func() {
			defer func() { panics[i] = recover() }()
			do(cache.store)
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
	return &branch{parent: b.GetKVStore, objectParent: b.object}
}

func (*branch) CacheMultiStoreWithVersion(int64) (types.CacheMultiStore, error) {
	return nil, errors.New("a branch has no versions")
}

func (b *branch) object(key types.StoreKey) types.Store {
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

func (b *branch) GetStore(key types.StoreKey) types.Store {
	if objects := b.object(key); objects != nil {
		return objects
	}
	return b.GetKVStore(key)
}

func (*branch) GetStoreType() types.StoreType { return types.StoreTypeMulti }
func (*branch) LatestVersion() int64          { panic("a branch has no versions") }
func (b *branch) CacheWrap() types.CacheWrap  { return b.CacheMultiStore() }
