package pool

import (
	"sync/atomic"
	"testing"
	"time"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

func TestReadersOfStockIAVLWaitForABlockAndDoNotHoldOneUp(t *testing.T) {
	store, key := cosmos.NewRootStore(dbm.NewMemDB(), log.NewNopLogger()), storetypes.NewKVStoreKey("bank")
	store.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	require.NoError(t, store.LoadLatestVersion())
	store.GetKVStore(key).Set([]byte("a"), []byte("1"))
	version, err := store.CacheMultiStoreWithVersion(store.Commit().Version)
	require.NoError(t, err)
	lock := newIAVLLock(store)
	guarded := lock.guard(version).GetKVStore(key)
	unfinished := guarded.Iterator(nil, nil)
	defer unfinished.Close()

	written := lock.write()
	var reads atomic.Int32
	for _, read := range []func(){unfinished.Next, func() { guarded.Get([]byte("a")) }} {
		go func() { read(); reads.Add(1) }()
	}
	require.Never(t, func() bool { return reads.Load() > 0 }, 200*time.Millisecond, 10*time.Millisecond)
	written()
	require.Eventually(t, func() bool { return reads.Load() == 2 }, time.Minute, 10*time.Millisecond)
}
