//go:build ignore

package multistore

import (
	"cosmossdk.io/store/transient"
	"cosmossdk.io/store/types"
)

// tracing is gone from the SDK.
type tracing struct{}

func (tracing) traced(store types.KVStore) types.KVStore { return store }

func (s *Store) branch(now *loaded, parent func(types.StoreKey) types.KVStore) types.CacheMultiStore {
	return newBlockBranch(parent, now.object)
}

// newObjectStore is nil for a store of any other kind.
func newObjectStore(kind types.StoreType) types.CommitStore {
	if kind != types.StoreTypeObject {
		return nil
	}
	return transient.NewObjStore()
}

// EarliestVersion is the oldest that can be read.
func (s *Store) EarliestVersion() int64 { return s.db.Earliest() }

// GetObjKVStore returns a mounted store of objects.
func (s *Store) GetObjKVStore(key types.StoreKey) types.ObjKVStore {
	return s.loaded.Load().object(key).(types.ObjKVStore)
}

// object is nil unless the key is of a store of objects.
func (l *loaded) object(key types.StoreKey) types.Store { return l.objects[key] }
