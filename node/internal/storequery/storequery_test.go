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
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var bank = storetypes.NewKVStoreKey("bank")

func openBank(t *testing.T) stockApp {
	app := baseapp.NewBaseApp("", log.NewNopLogger(), dbm.NewMemDB(), nil, baseapp.SetIAVLDisableFastNode(true), baseapp.SetIAVLSyncPruning(true))
	app.MountStores(bank)
	require.NoError(t, app.LoadLatestVersion())
	return stockApp{app, app.CommitMultiStore().(*rootmulti.Store)}
}

func importAt(t *testing.T, source *rootmulti.Store, height uint64) stockApp {
	var snapshot bytes.Buffer
	require.NoError(t, source.Snapshot(height, protoio.NewDelimitedWriter(&snapshot)))
	joined := openBank(t)
	_, err := joined.store.Restore(height, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(&snapshot, 1<<20))
	require.NoError(t, err)
	return joined
}

// IAVL looks for its first version by halving, and an imported root is filed under the version that last changed it.
func TestAKeyIsNotCalledAbsentBelowTheSnapshotThatWasImported(t *testing.T) {
	const changed, snapshotAt = 4, 8
	key, source := []byte("key"), openBank(t).store
	for height := 1; height <= snapshotAt; height++ {
		if height <= changed {
			source.GetKVStore(bank).Set(key, []byte{byte(height)})
		}
		source.Commit()
	}
	joined := importAt(t, source, snapshotAt)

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

// A deletion can leave an older node as the root. IAVL imports that as the root of its own version too, where it was only a part.
func TestAKeyIsNotCalledAbsentAtTheHeightOfAnImportedRoot(t *testing.T) {
	kept, deleted := []byte("kept"), []byte("deleted")
	source := openBank(t).store
	source.GetKVStore(bank).Set(kept, []byte{1})
	source.GetKVStore(bank).Set(deleted, []byte{1})
	both := source.Commit().Version
	source.GetKVStore(bank).Delete(deleted)
	joined := importAt(t, source, uint64(source.Commit().Version))

	for _, req := range []abci.RequestQuery{{Path: "/store/bank/key"}, {Path: "/store/bank/key", Prove: true}, {Path: "/store/bank/subspace"}} {
		req.Data, req.Height = deleted, both
		res, err := joined.Query(t.Context(), &req)
		require.NoError(t, err)
		assert.True(t, res.IsErr(), req.String())
	}
}

func TestAPrefixWithTooMuchUnderItIsRefused(t *testing.T) {
	app := openBank(t)
	for i := range byte(9) {
		app.store.GetKVStore(bank).Set([]byte{1, i}, make([]byte, 1<<20))
	}
	app.store.Commit()
	for prefix, refused := range map[string]bool{"\x01": true, "\x01\x02": false} {
		res, err := app.Query(t.Context(), &abci.RequestQuery{Path: "/store/bank/subspace", Data: []byte(prefix)})
		require.NoError(t, err)
		require.Equal(t, refused, res.IsErr(), res.Log)
		require.Equal(t, refused, len(res.Value) == 0)
	}
}
