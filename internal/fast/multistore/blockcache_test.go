package multistore

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"cosmossdk.io/store/cachekv"
	"cosmossdk.io/store/types"
)

func TestABlocksCacheBehavesAsTheSDKsWheneverItIsPrepared(t *testing.T) {
	open := func() *kvStore {
		store, err := Open(t.TempDir(), Options{})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		store.db.AddTree("a")
		return store.workingTree("a")
	}
	draws, stockTree, ourTree := rand.New(rand.NewPCG(1, 2)), open(), open()
	for range 60 {
		keys := 1 + draws.IntN(1000)
		drawKey := func() []byte { return []byte{byte(draws.IntN(4)), byte(draws.IntN(keys) / 4)} }
		stock, ours := types.CacheKVStore(cachekv.NewStore(stockTree)), newBlockCache(ourTree).(*blockCache)
		for range draws.IntN(keys) {
			key, value := drawKey(), make([]byte, draws.IntN(3))
			switch draw := draws.IntN(1000); {
			case draw < 2: // as a module does that uses a context while it holds a branch of it
				stockTree.Set(key, value)
				ourTree.Set(key, value)
			case draw < 4:
				stock.Write()
				ours.Write()
			case draw < 20:
				ours.prepare()
			case draw < 30:
				require.Equal(t, listed(stock.ReverseIterator(key, nil)), listed(ours.ReverseIterator(key, nil)))
			case draw < 45:
				end := []byte{key[0] + 1}
				require.Equal(t, listed(stock.Iterator(key, end)), listed(ours.Iterator(key, end)))
			case draw < 500:
				stock.Set(key, value)
				ours.Set(key, value)
			case draw < 650:
				stock.Delete(key)
				ours.Delete(key)
			default:
				require.Equal(t, stock.Get(key), ours.Get(key))
			}
		}
		if ours.prepare(); draws.IntN(5) == 0 {
			stockTree.Set([]byte{9}, []byte{})
			ourTree.Set([]byte{9}, []byte{})
		} else if key := drawKey(); draws.IntN(4) == 0 {
			stock.Set(key, key)
			ours.Set(key, key)
		}
		stock.Write()
		ours.Write()
		require.Equal(t, stockTree.owner.Commit(), ourTree.owner.Commit())
	}
}

func listed(entries types.Iterator) (all [][]byte) {
	defer entries.Close()
	for ; entries.Valid(); entries.Next() {
		all = append(all, entries.Key(), entries.Value())
	}
	return all
}

func TestABlockHasAnEarlyHashOnlyIfAllOfItIsPreparedAndTheStoreIsSound(t *testing.T) {
	store, err := Open(t.TempDir(), Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	a, b := types.NewKVStoreKey("a"), types.NewKVStoreKey("b")
	store.MountStoreWithDB(a, types.StoreTypeIAVL, nil)
	store.MountStoreWithDB(b, types.StoreTypeIAVL, nil)
	require.NoError(t, store.LoadLatestVersion())
	store.Commit()

	block := store.CacheMultiStore().(blockBranch)
	block.GetKVStore(a).Set([]byte("key"), []byte("value"))
	block.Prepare()
	block.GetKVStore(b).Set([]byte("key"), []byte("value"))
	require.Nil(t, block.PreparedHash())
	block.Prepare()
	early := block.PreparedHash()

	store.failure.Store(new(errors.New("a read has failed")))
	require.Nil(t, block.PreparedHash())
	store.failure.Store(nil)
	block.Write()
	require.Equal(t, store.WorkingHash(), early)
}
