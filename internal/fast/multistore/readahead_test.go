package multistore_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatWasReadAheadHidesNoWrite(t *testing.T) {
	stores := openOurs(t, t.TempDir())
	mount(stores, "acc")
	require.NoError(t, stores.LoadLatestVersion())
	tree, old := stores.GetKVStore(keys["acc"]), []byte("old")
	names := [][]byte{[]byte("kept"), []byte("cached"), []byte("direct")}
	for _, name := range names {
		tree.Set(name, old)
	}
	stores.Commit()

	block := stores.CacheMultiStore()
	cache := block.GetKVStore(keys["acc"])
	cache.Delete(names[1])
	for _, name := range names {
		require.Equal(t, old, cache.(interface{ ReadAhead([]byte) []byte }).ReadAhead(name))
	}
	require.Equal(t, old, cache.Get(names[0]))
	require.Nil(t, cache.Get(names[1]))
	tree.Set(names[2], []byte("new"))
	require.Equal(t, []byte("new"), cache.Get(names[2]))
	block.Write()
	require.Nil(t, cache.Get(names[1]))
}
