package multistore_test

import (
	"fmt"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"cosmossdk.io/log"
	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/fast/multistore"
)

// onEitherStore runs a test on the stock multistore and on ours. commit writes every one of so many keys anew.
func onEitherStore(t *testing.T, test func(t *testing.T, stores types.CommitMultiStore, commit func(keys int))) {
	for _, kind := range []string{"stock", "chunked"} {
		t.Run(kind, func(t *testing.T) {
			var stores types.CommitMultiStore
			settle := func() {}
			if kind == "stock" {
				db, err := dbm.NewGoLevelDB("application", t.TempDir(), nil)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, db.Close()) })
				stores = cosmos.NewRootStore(db, log.NewNopLogger())
				stores.SetIAVLSyncPruning(true)
				stores.SetIAVLDisableFastNode(true)
			} else {
				ours, err := multistore.Open(t.TempDir(), multistore.Options{CheckpointInterval: 5})
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, ours.Close()) })
				stores, settle = ours, func() { require.NoError(t, ours.DB().Checkpoint()) }
			}
			stores.SetPruning(pruningtypes.NewCustomPruningOptions(10, 10))
			mount(stores, "bank")
			require.NoError(t, stores.LoadLatestVersion())
			test(t, stores, func(count int) {
				for i := range count {
					stores.GetKVStore(keys["bank"]).Set(fmt.Appendf(nil, "key %05d", i), fmt.Append(nil, stores.LatestVersion()))
				}
				stores.WorkingHash()
				if stores.Commit().Version%5 == 0 {
					settle()
				}
			})
		})
	}
}

// slowToExport has blocks go by while the trees are written out, as they do for minutes on a large state.
type slowToExport struct {
	types.CommitMultiStore
	meanwhile func()
}

func (s slowToExport) Snapshot(height uint64, to protoio.Writer) error {
	return s.CommitMultiStore.Snapshot(height, writerWithPause{to, new(s.meanwhile)})
}

type writerWithPause struct {
	protoio.Writer
	pause *func()
}

func (w writerWithPause) WriteMsg(message proto.Message) error {
	if pause := *w.pause; pause != nil {
		*w.pause = nil
		pause()
	}
	return w.Writer.WriteMsg(message)
}

// codeExtension reads the state at the snapshot's height, as x/wasm's does.
type codeExtension struct{ stores types.MultiStore }

func (codeExtension) SnapshotName() string       { return "wasm" }
func (codeExtension) SnapshotFormat() uint32     { return 1 }
func (codeExtension) SupportedFormats() []uint32 { return []uint32{1} }
func (codeExtension) RestoreExtension(uint64, uint32, snapshottypes.ExtensionPayloadReader) error {
	return nil
}

func (e codeExtension) SnapshotExtension(height uint64, write snapshottypes.ExtensionPayloadWriter) error {
	state, err := e.stores.CacheMultiStoreWithVersion(int64(height))
	if err != nil {
		return err
	}
	return write(state.GetKVStore(keys["bank"]).Get([]byte("key 00000")))
}

func TestASnapshotsHeightIsKeptUntilItsExtensionsAreWritten(t *testing.T) {
	onEitherStore(t, func(t *testing.T, stores types.CommitMultiStore, commit func(int)) {
		const interval = 50
		stores.SetSnapshotInterval(interval)
		for range interval {
			commit(10)
		}
		folder, err := snapshots.NewStore(dbm.NewMemDB(), t.TempDir())
		require.NoError(t, err)
		slow := slowToExport{stores, func() {
			for range 30 {
				commit(10)
			}
		}}
		manager := snapshots.NewManager(folder, snapshottypes.NewSnapshotOptions(interval, 2), slow, nil, log.NewNopLogger())
		require.NoError(t, manager.RegisterExtensions(codeExtension{stores}))
		_, err = manager.Create(interval)
		require.NoError(t, err)
	})
}

// BaseApp simulates on a branch of the working version, and over gRPC it does so beside the blocks.
func TestASimulationThatOutlastsItsVersionFailsAloneAndDoesNotStopTheBlocks(t *testing.T) {
	onEitherStore(t, func(t *testing.T, stores types.CommitMultiStore, commit func(int)) {
		for range 5 {
			commit(1000)
		}
		simulation := stores.CacheMultiStore().CacheMultiStore().GetKVStore(keys["bank"]).Iterator(nil, nil)
		for range 40 {
			commit(1000)
		}
		func() {
			defer func() { t.Log("the simulation ends with:", recover()) }() // as runTx does
			for simulation.Valid() {
				simulation.Next()
			}
		}()
		require.NotPanics(t, func() { commit(1) })
	})
}
