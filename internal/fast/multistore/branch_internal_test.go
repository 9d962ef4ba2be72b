package multistore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cosmossdk.io/store/types"
)

func TestAFailedWriteToOneTreeReachesTheCaller(t *testing.T) {
	committed := &branch{trees: true, parent: func(types.StoreKey) types.KVStore { return &kvStore{} }}
	committed.GetKVStore(types.NewKVStoreKey("untouched"))
	committed.GetKVStore(types.NewKVStoreKey("written")).Set([]byte("key"), []byte("value"))
	require.PanicsWithValue(t, errCommitted, committed.Write)
}
