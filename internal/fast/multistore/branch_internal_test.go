package multistore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cosmossdk.io/store/types"
)

func TestAFailedWriteToOneTreeReachesTheCaller(t *testing.T) {
	committed := newBlockBranch(func(types.StoreKey) types.KVStore { return &kvStore{} }, nil)
	committed.GetKVStore(types.NewKVStoreKey("untouched"))
	committed.GetKVStore(types.NewKVStoreKey("written")).Set([]byte("key"), []byte("value"))
	require.PanicsWithValue(t, errCommitted, committed.Write)
}
