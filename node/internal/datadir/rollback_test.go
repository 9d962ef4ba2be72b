package datadir

import (
	"fmt"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

var threeStores = storetypes.NewKVStoreKeys("bank", "staking", "empty")

func loadThreeStores(t *testing.T, db appdb.DB, fastNodes bool) *rootmulti.Store {
	state := cosmos.NewRootStore(db, log.NewNopLogger())
	state.SetIAVLSyncPruning(true)
	state.SetIAVLDisableFastNode(!fastNodes)
	for _, key := range threeStores {
		state.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	}
	require.NoError(t, state.LoadLatestVersion())
	return state
}

// addTo commits a block whose writes depend on what it reads.
func addTo(state *rootmulti.Store, text string) storetypes.CommitID {
	for _, name := range []string{"bank", "staking"} {
		store := state.GetKVStore(threeStores[name])
		for i := range 600 {
			key := fmt.Appendf(nil, "%0100d", i)
			store.Set(key, fmt.Append(nil, store.Get(key), text))
		}
	}
	return state.Commit()
}

func TestARollbackThatIsInterruptedAnywhereIsFinished(t *testing.T) {
	for _, fastNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("iavl-disable-fastnode=", !fastNodes), func(t *testing.T) {
			db := appdb.NewMemDB()
			for _, text := range []string{"first", "second", "wrong"} {
				addTo(loadThreeStores(t, db, fastNodes), text)
			}
			untouched := contents(t, db)
			finished, err := FinishRollback(db, 2) // as after a kill between the commit and CometBFT's note of it
			require.NoError(t, err)
			require.False(t, finished)
			require.Equal(t, untouched, contents(t, db))

			var images []map[string]string
			level, err := appdb.NewGoLevelDB(applicationDB, t.TempDir(), nil)
			require.NoError(t, err)
			defer level.Close()
			put(t, level, untouched)
			state := loadThreeStores(t, imagingDB{level, func() { images = append(images, contents(t, level)) }}, fastNodes)
			images = nil
			require.NoError(t, state.RollbackToVersion(2))
			want := addTo(loadThreeStores(t, level, fastNodes), "right")

			require.Greater(t, len(images), len(threeStores))
			for i, image := range images {
				left, err := appdb.NewGoLevelDB(applicationDB, t.TempDir(), nil)
				require.NoError(t, err)
				put(t, left, image)
				_, err = FinishRollback(left, 2)
				require.NoError(t, err)
				require.Equal(t, want, addTo(loadThreeStores(t, left, fastNodes), "right"), "after write %d", i+1)
				require.NoError(t, left.Close())
			}
		})
	}
}

func put(t *testing.T, db appdb.DB, entries map[string]string) {
	for key, value := range entries {
		require.NoError(t, db.Set([]byte(key), []byte(value)))
	}
}
