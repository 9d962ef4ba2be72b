package wiring

import (
	"sync"

	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
)

// dropCacheAtRestore is for stores that have just been loaded, and are empty. Whatever reads them, as a client's simulation does,
// has the inter-block cache remember that a key is absent. The SDK keeps that cache through a state sync, and the first block would then fail.
//
// A restore ends by loading the stores again. They then get no cache, until the next start. A chain that starts from genesis keeps its own.
func dropCacheAtRestore(multi storetypes.CommitMultiStore) {
	stores, isStock := multi.(*rootmulti.Store)
	if !isStock || stores.LastCommitID().Version != 0 {
		return
	}
	var cache untilRestore
	for name, key := range stores.StoreKeysByName() {
		if store := stores.GetStoreByName(name); store.GetStoreType() == storetypes.StoreTypeIAVL {
			cache.under.Store(key, store)
		}
	}
	stores.SetInterBlockCache(&cache)
}

// untilRestore knows the store that is under each cache of the first loading, and makes no other cache.
type untilRestore struct{ under sync.Map }

func (c *untilRestore) GetStoreCache(key storetypes.StoreKey, store storetypes.CommitKVStore) storetypes.CommitKVStore {
	c.under.Delete(key)
	return store
}

func (c *untilRestore) Unwrap(key storetypes.StoreKey) storetypes.CommitKVStore {
	found, _ := c.under.Load(key)
	store, _ := found.(storetypes.CommitKVStore)
	return store
}

func (c *untilRestore) Reset() {}
