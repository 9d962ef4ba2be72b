package multistore

import (
	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/tree"
)

// newBlockCache returns the SDK's cache. Over a tree, that hands on its writes all at once, so that the tree can share them out.
func newBlockCache(parent types.KVStore) types.CacheKVStore {
	store, ok := parent.(*kvStore)
	if !ok {
		return cachekv.NewStore(parent)
	}
	gathered := &batch{kvStore: store, writesAtFirst: store.writes.Load()}
	return &batchingCache{cachekv.NewStore(gathered), gathered}
}

type batchingCache struct {
	types.CacheKVStore
	gathered *batch
}

func (c *batchingCache) Write() {
	c.CacheKVStore.Write()
	c.gathered.flush()
}

// batch is a tree whose writes wait for flush.
type batch struct {
	*kvStore
	edits []tree.Edit

	ahead         readAhead
	writesAtFirst uint64
}

func (b *batch) Set(key, value []byte) { b.edits = append(b.edits, tree.Edit{Key: key, Value: value}) }
func (b *batch) Delete(key []byte)     { b.edits = append(b.edits, tree.Edit{Key: key}) }

func (b *batch) flush() {
	if edits := b.edits; len(edits) > 0 {
		b.edits = nil
		b.check(b.writable().Write(edits))
	}
}
