package multistore

import (
	"cmp"
	"slices"

	"cosmossdk.io/store/listenkv"
	"cosmossdk.io/store/types"
)

// observers are those who are told of reads and writes: the SDK's tracer and its streaming listeners.
// They are set before the application starts.
type observers struct {
	listeners map[types.StoreKey]*types.MemoryListener
	tracing
}

// AddListeners has the writes to these stores kept for PopStateCache.
func (o *observers) AddListeners(keys []types.StoreKey) {
	if o.listeners == nil {
		o.listeners = map[types.StoreKey]*types.MemoryListener{}
	}
	for _, key := range keys {
		if !o.ListeningEnabled(key) {
			o.listeners[key] = types.NewMemoryListener()
		}
	}
}

// ListeningEnabled reports whether a store has a listener.
func (o *observers) ListeningEnabled(key types.StoreKey) bool { return o.listeners[key] != nil }

// PopStateCache returns the writes heard since it was last called, by store and then in order.
func (o *observers) PopStateCache() (writes []*types.StoreKVPair) {
	for _, listener := range o.listeners {
		writes = append(writes, listener.PopStateCache()...)
	}
	slices.SortStableFunc(writes, func(a, b *types.StoreKVPair) int { return cmp.Compare(a.StoreKey, b.StoreKey) })
	return writes
}

func (o *observers) listened(key types.StoreKey, store types.KVStore) types.KVStore {
	if !o.ListeningEnabled(key) {
		return store
	}
	return listenkv.NewStore(store, key, o.listeners[key])
}
