package multistore

import (
	"sync"

	"cosmossdk.io/store/types"

	"example.org/changeover/internal/branch"
	"example.org/changeover/internal/fast/tree"
)

// blockBranch is a branch of the store itself.
type blockBranch struct{ *branch.Branch }

func newBlockBranch(stores func(types.StoreKey) types.KVStore, objects func(types.StoreKey) types.Store) blockBranch {
	return blockBranch{branch.New(stores, objects, blockCacher{})}
}

// blockCacher writes to the trees side by side, since that takes long, and each tree stands alone.
type blockCacher struct{}

func (blockCacher) Cache(parent types.KVStore) types.CacheKVStore { return newBlockCache(parent) }
func (blockCacher) Write(caches []types.CacheKVStore)             { sideBySide(caches, types.CacheKVStore.Write) }

// Prepare has the trees work out and hash what Write would do now, and changes nothing. Write then has next to nothing
// left to do, for each store that has not been written to since. It is for a block that is executed while it is voted on.
func (b blockBranch) Prepare() {
	sideBySide(b.Caches(), func(store types.CacheKVStore) {
		if cache, ok := store.(*blockCache); ok {
			cache.prepare()
		}
	})
}

// PreparedHash is the app hash that Write would lead to. It is nil unless all that is to be written has been prepared.
func (b blockBranch) PreparedHash() []byte {
	var writes []*tree.Prepared
	for _, c := range b.Caches() {
		if cache, ok := c.(*blockCache); ok {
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
func sideBySide(caches []types.CacheKVStore, do func(types.CacheKVStore)) {
	var writers sync.WaitGroup
	panics := make([]any, len(caches))
	for i, cache := range caches {
		writers.Go(func() {
			defer func() { panics[i] = recover() }()
			do(cache)
		})
	}
	writers.Wait()
	for _, failure := range panics {
		if failure != nil {
			panic(failure)
		}
	}
}
