package datadir

import (
	"testing"

	"cosmossdk.io/log"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

func TestAnIndexOfAPastHeightIsNotTakenForTheLatest(t *testing.T) {
	db := appdb.NewMemDB()
	for _, text := range []string{"first", "second"} {
		addTo(loadThreeStores(t, db, false), text)
	}
	unnoted, err := NotingNoIndex(db)
	require.NoError(t, err)
	past := cosmos.NewRootStore(unnoted, log.NewNopLogger())
	past.SetIAVLSyncPruning(true)
	past.MountStoreWithDB(threeStores["empty"], storetypes.StoreTypeIAVL, nil)
	require.NoError(t, past.LoadVersion(1)) // as export does
	require.NotContains(t, contents(t, db), string(storePrefix("empty"))+indexNote)
}
