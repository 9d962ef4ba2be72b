package storequery

import (
	"bytes"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"
)

// IAVL looks for its first version by halving, and an imported root is filed under the version that last changed it.
func TestAKeyIsNotCalledAbsentBelowTheSnapshotThatWasImported(t *testing.T) {
	const changed, snapshotAt = 4, 8
	bank, key := storetypes.NewKVStoreKey("bank"), []byte("key")
	open := func(db dbm.DB) stockApp {
		app := baseapp.NewBaseApp("", log.NewNopLogger(), db, nil, baseapp.SetIAVLDisableFastNode(true), baseapp.SetIAVLSyncPruning(true))
		app.MountStores(bank)
		require.NoError(t, app.LoadLatestVersion())
		return stockApp{app, app.CommitMultiStore().(*rootmulti.Store)}
	}
	source := open(dbm.NewMemDB()).store
	for height := 1; height <= snapshotAt; height++ {
		if height <= changed {
			source.GetKVStore(bank).Set(key, []byte{byte(height)})
		}
		source.Commit()
	}
	var snapshot bytes.Buffer
	require.NoError(t, source.Snapshot(snapshotAt, protoio.NewDelimitedWriter(&snapshot)))
	joined := open(dbm.NewMemDB())
	_, err := joined.store.Restore(snapshotAt, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(&snapshot, 1<<20))
	require.NoError(t, err)

	ask := func(key []byte, height int64, prove bool) *abci.ResponseQuery {
		res, err := joined.Query(t.Context(), &abci.RequestQuery{Path: "/store/bank/key", Data: key, Height: height, Prove: prove})
		require.NoError(t, err)
		return res
	}
	for _, prove := range []bool{false, true} {
		for height := int64(changed + 1); height < snapshotAt; height++ {
			require.True(t, ask(key, height, prove).IsErr(), "at height %d", height)
		}
		for _, height := range []int64{0, snapshotAt} {
			res := ask(key, height, prove)
			require.Equal(t, []byte{changed}, res.Value)
			require.EqualValues(t, snapshotAt, res.Height)
			require.Equal(t, prove, res.ProofOps != nil)
		}
		absent := ask([]byte("other"), snapshotAt, prove)
		require.True(t, absent.IsOK(), absent.Log)
		require.Nil(t, absent.Value)
	}

	joined.store.Commit()
	joined.store.Commit()
	require.NoError(t, joined.store.PruneStores(snapshotAt)) // which begins at that false first version
	require.True(t, ask(key, snapshotAt, false).IsErr())
	require.Equal(t, []byte{changed}, ask(key, snapshotAt+1, false).Value)
}
