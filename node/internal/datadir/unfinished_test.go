package datadir

import (
	"testing"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

// commitTo writes to each named store, and commits one version.
func commitTo(t *testing.T, db appdb.DB, upgrades *storetypes.StoreUpgrades, names ...string) {
	state, keys := cosmos.NewRootStore(db, log.NewNopLogger()), storetypes.NewKVStoreKeys(names...)
	state.SetIAVLSyncPruning(true)
	for _, key := range keys {
		state.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	}
	require.NoError(t, state.LoadLatestVersionAndUpgrade(upgrades))
	for _, key := range keys {
		state.GetKVStore(key).Set([]byte("key"), []byte("value"))
	}
	state.Commit()
}

func contents(t *testing.T, db appdb.DB) map[string]string {
	entries, err := db.Iterator(nil, nil)
	require.NoError(t, err)
	defer entries.Close()
	all := map[string]string{}
	for ; entries.Valid(); entries.Next() {
		all[string(entries.Key())] = string(entries.Value())
	}
	return all
}

func TestOnlyAStoreThatWasNeverCommittedIsDropped(t *testing.T) {
	db := appdb.NewMemDB()
	requireDropped := func(names ...string) {
		t.Helper()
		want := contents(t, db)
		for _, name := range names {
			for key := range contents(t, appdb.NewPrefixDB(db, storePrefix(name))) {
				delete(want, string(storePrefix(name))+key)
			}
		}
		dropped, err := DropUnfinishedStores(db)
		require.NoError(t, err)
		require.Equal(t, names, dropped)
		require.Equal(t, want, contents(t, db))
	}
	const noteOfHeight = "s/latest"

	commitTo(t, db, nil, "bank", "retired")
	commitTo(t, db, nil, "bank")
	requireDropped() // a store that is no longer mounted
	second := contents(t, db)[noteOfHeight]

	commitTo(t, db, &storetypes.StoreUpgrades{Added: []string{"authz", "gov"}}, "authz", "bank", "gov")
	requireDropped() // an upgrade that was finished

	require.NoError(t, db.Set([]byte(noteOfHeight), []byte(second)))
	for key := range contents(t, appdb.NewPrefixDB(db, []byte("s/k:authz/s"))) { // a large store is written in parts, its index first
		require.NoError(t, db.Delete([]byte("s/k:authz/s"+key)))
	}
	requireDropped("authz", "gov")

	require.NoError(t, deleteAll(appdb.NewPrefixDB(db, storePrefix("retired"))))
	require.NoError(t, db.Delete([]byte(noteOfHeight)))
	requireDropped() // a whole history, with the note lost
}

func TestACommittedStoreIsNeverDroppedWhateverItsName(t *testing.T) {
	db := appdb.NewMemDB()
	for range 3 {
		commitTo(t, db, nil, "bank", "ibc/hooks")
	}
	hooks := appdb.NewPrefixDB(db, storePrefix("ibc/hooks"))
	want := contents(t, hooks)
	dropped, err := DropUnfinishedStores(db)
	require.NoError(t, err)
	require.Empty(t, dropped)
	require.Equal(t, want, contents(t, hooks))
}

func TestTheHistoryOfARemovedStoreIsKeptWhateverItsName(t *testing.T) {
	db := appdb.NewMemDB()
	commitTo(t, db, nil, "bank", "ibc/fees", "ibc/hooks")
	commitTo(t, db, nil, "bank")
	want := contents(t, db)
	_, err := DropUnfinishedStores(db)
	require.NoError(t, err)
	require.Equal(t, want, contents(t, db))
}

func TestMoreKeysAreDeletedThanOneBatchTakes(t *testing.T) {
	db := appdb.NewMemDB()
	store := appdb.NewPrefixDB(db, []byte(storesPrefix))
	require.NoError(t, db.Set([]byte(heightNote), []byte{1}))
	for i := range int64(deletedAtOnce + 1) {
		require.NoError(t, store.Set(nodesOf(i), []byte{1}))
	}
	require.NoError(t, deleteAll(store))
	require.Equal(t, 1, len(contents(t, db)))
}
