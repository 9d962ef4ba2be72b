package multistore

import "cosmossdk.io/store/types"

// Leaf returns the i-th entry of a store, in the order of their keys. It is called from many goroutines.
type Leaf func(i uint64) (key, value []byte)

// Seed fills an empty store before the chain's first commit, with as much as the disk holds. The
// result is that of setting each entry in turn, which is what any other multistore is left to do.
func Seed(stores types.CommitMultiStore, key types.StoreKey, count uint64, leaf Leaf) error {
	if ours, ok := stores.GetStore(key).(*kvStore); ok && count > 0 {
		return ours.writable().Build(int64(count), func(from, to int64, emit func(key, value []byte)) {
			for i := from; i < to; i++ {
				emit(leaf(uint64(i)))
			}
		})
	}
	store := stores.GetKVStore(key)
	for i := range count {
		store.Set(leaf(i))
	}
	return nil
}
