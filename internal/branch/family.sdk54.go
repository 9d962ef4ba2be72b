//go:build ignore

package branch

import "cosmossdk.io/store/types"

// GetObjKVStore returns a branch of a store of objects.
func (b *Branch) GetObjKVStore(key types.StoreKey) types.ObjKVStore {
	return b.object(key).(types.ObjKVStore)
}

func objectsOf(version types.MultiStore) func(types.StoreKey) types.Store {
	return func(key types.StoreKey) types.Store {
		if _, ofObjects := key.(*types.ObjectStoreKey); ofObjects {
			return version.GetStore(key)
		}
		return nil
	}
}
