package multistore_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	dbm "github.com/cosmos/cosmos-db"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"

	"cosmossdk.io/log"
	pruningtypes "cosmossdk.io/store/pruning/types"
	"cosmossdk.io/store/rootmulti"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	"cosmossdk.io/store/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
)

var (
	keys    = types.NewKVStoreKeys("acc", "bank", "gov", "idle", "new", "renamed")
	scratch = types.NewTransientStoreKey("scratch")
	memory  = types.NewMemoryStoreKey("memory")
)

// twins are our multistore and the stock one, which are given the same work and must give the same answers.
type twins struct {
	*testing.T
	random  *rand.Rand
	dir     string
	stockDB dbm.DB
	ours    *multistore.Store
	stock   *rootmulti.Store
	names   []string // of the stores that are written to
}

func newTwins(t *testing.T, seed uint64) *twins {
	w := &twins{T: t, random: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), stockDB: dbm.NewMemDB()}
	w.reopen(nil, "acc", "bank", "gov")
	return w
}

func openOurs(t testing.TB, dir string) *multistore.Store {
	ours, err := multistore.Open(dir, tree.Options{CheckpointInterval: 5})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ours.Close()) })
	return ours
}

func mount(stores types.CommitMultiStore, names ...string) {
	for _, name := range append([]string{"idle"}, names...) {
		stores.MountStoreWithDB(keys[name], types.StoreTypeIAVL, nil)
	}
	stores.MountStoreWithDB(scratch, types.StoreTypeTransient, nil)
	stores.MountStoreWithDB(memory, types.StoreTypeMemory, nil)
}

func (w *twins) reopen(upgrades *types.StoreUpgrades, names ...string) {
	if w.ours != nil {
		require.NoError(w, w.ours.Close())
	}
	w.ours, w.names = openOurs(w.T, w.dir), names
	w.stock = cosmos.NewRootStore(w.stockDB, log.NewNopLogger())
	w.stock.SetIAVLSyncPruning(true)
	w.stock.SetIAVLDisableFastNode(true)
	w.same(func(stores eitherStore) any {
		mount(stores, names...)
		require.NoError(w, stores.LoadLatestVersionAndUpgrade(upgrades))
		return stores.LastCommitID()
	})
}

type eitherStore interface {
	types.CommitMultiStore
	types.Queryable
}

func (w *twins) same(do func(eitherStore) any) {
	w.Helper()
	require.Equal(w, do(w.stock), do(w.ours))
}

func (w *twins) key() []byte {
	return fmt.Appendf(nil, "%c%d", 'a'+w.random.IntN(3), w.random.IntN(60))
}

// blocks writes as the SDK does: each transaction to a branch of the block's branch, which some abandon.
func (w *twins) blocks(count int) {
	for range count {
		seed := w.random.Uint64()
		w.same(func(stores eitherStore) any {
			w.random = rand.New(rand.NewPCG(seed, 1))
			block := stores.CacheMultiStore()
			var seen [][]byte
			for range w.random.IntN(30) {
				tx := block.CacheMultiStore()
				for _, key := range []types.StoreKey{keys[w.names[w.random.IntN(len(w.names))]], scratch, memory} {
					kv := tx.GetKVStore(key)
					seen = append(seen, kv.Get(w.key()))
					kv.Set(w.key(), bytes.Repeat(w.key(), w.random.IntN(3)))
					kv.Set(w.key(), w.key())
					kv.Delete(w.key())
					seen = append(seen, entries(kv.ReverseIterator(nil, w.key()))...)
				}
				if w.random.IntN(5) > 0 {
					tx.Write()
				}
			}
			block.Write()
			return []any{seen, stores.WorkingHash(), stores.Commit(), stores.PopStateCache(), stores.GetStore(keys["acc"]).(types.CommitKVStore).LastCommitID()}
		})
	}
}

func entries(iterator types.Iterator) (all [][]byte) {
	defer iterator.Close()
	for ; iterator.Valid(); iterator.Next() {
		all = append(all, iterator.Key(), iterator.Value())
	}
	return all
}

// readsAgree compares every entry of a version, and proofs of keys that are there and that are not.
func (w *twins) readsAgree(version int64) {
	for _, name := range w.names {
		var all [][]byte
		w.same(func(stores eitherStore) any {
			branch, err := stores.CacheMultiStoreWithVersion(version)
			require.NoError(w, err)
			all = entries(branch.GetKVStore(keys[name]).Iterator(nil, nil))
			return all
		})
		for range min(10, 1+len(all)) {
			w.queryAgrees(types.RequestQuery{Path: "/" + name + "/key", Data: w.key(), Height: version, Prove: true})
		}
	}
}

func (w *twins) queryAgrees(request types.RequestQuery) {
	w.same(func(stores eitherStore) any {
		response, err := stores.Query(new(request))
		return []any{response, err == nil}
	})
}

func TestItAgreesWithTheStockMultistore(t *testing.T) {
	for seed, first := range []int64{1, 1, 77} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newTwins(t, uint64(seed))
			if first > 1 {
				w.same(func(stores eitherStore) any { return stores.SetInitialVersion(first) })
			}
			for range 4 {
				w.blocks(7)
				w.reopen(nil, w.names...)
			}
			for version := first + 5; version <= w.stock.LatestVersion(); version++ {
				w.readsAgree(version)
			}
			w.queryAgrees(types.RequestQuery{Path: "/acc/key", Data: w.key(), Prove: true})
			w.queryAgrees(types.RequestQuery{Path: "/idle/key", Data: w.key(), Prove: true})
			w.queryAgrees(types.RequestQuery{Path: "/acc/subspace", Data: []byte("b1"), Height: w.stock.LatestVersion()})
			for _, path := range []string{"acc/key", "/acc", "/acc/other", "/absent/key", "/scratch/key"} {
				w.queryAgrees(types.RequestQuery{Path: path, Data: w.key()})
			}
		})
	}
}

func TestUpgradesAddRenameAndDeleteStores(t *testing.T) {
	w := newTwins(t, 1)
	w.blocks(8)
	upgrades := &types.StoreUpgrades{Added: []string{"new"}, Deleted: []string{"gov"}, Renamed: []types.StoreRename{{OldKey: "bank", NewKey: "renamed"}}}
	w.reopen(upgrades, "acc", "gov", "new", "renamed")
	w.reopen(upgrades, "acc", "gov", "new", "renamed") // as after a crash before the upgrade's block
	w.names = []string{"acc", "new", "renamed"}
	w.blocks(8)
	w.reopen(nil, w.names...)
	w.readsAgree(w.stock.LatestVersion())

	before, err := w.ours.CacheMultiStoreWithVersion(8)
	require.NoError(t, err)
	require.Empty(t, entries(before.GetKVStore(keys["new"]).Iterator(nil, nil)))

	w.reopen(nil, "acc", "new") // a store that is no longer mounted
	w.blocks(2)
	w.ours.MountStoreWithDB(keys["bank"], types.StoreTypeIAVL, nil)
	require.ErrorContains(t, w.ours.LoadLatestVersion(), "StoreUpgrades")
}

func TestRollbackAndOldVersions(t *testing.T) {
	w := newTwins(t, 2)
	w.blocks(12)
	w.same(func(stores eitherStore) any {
		require.NoError(t, stores.LoadVersion(7))
		return []any{stores.LastCommitID(), entries(stores.GetKVStore(keys["bank"]).Iterator(nil, nil))}
	})
	require.Panics(t, func() { w.ours.Commit() })
	w.same(func(stores eitherStore) any { return []any{stores.RollbackToVersion(9), stores.LastCommitID()} })
	w.reopen(nil, w.names...)
	w.blocks(5)
	w.readsAgree(11)
}

func TestAPrunedVersionIsAnErrorAndNotAnAbsence(t *testing.T) {
	w := newTwins(t, 3)
	w.ours.SetPruning(pruningtypes.NewCustomPruningOptions(6, 10))
	w.blocks(40)
	require.NoError(t, w.ours.DB().Checkpoint())
	w.readsAgree(34)
	for _, version := range []int64{3, 41} {
		_, err := w.ours.Query(&types.RequestQuery{Path: "/acc/key", Data: w.key(), Height: version})
		require.Error(t, err)
		_, err = w.ours.CacheMultiStoreWithVersion(version)
		require.ErrorIs(t, err, tree.ErrNoVersion)
	}
}

func TestListenersAndTheTracerAreTold(t *testing.T) {
	w := newTwins(t, 4)
	w.same(func(stores eitherStore) any {
		stores.AddListeners([]types.StoreKey{keys["bank"], keys["acc"]})
		return nil
	})
	w.blocks(3)
	sameTraces(t, w)
}

func snapshot(t *testing.T, stores eitherStore, version int64) []byte {
	var stream bytes.Buffer
	require.NoError(t, stores.Snapshot(uint64(version), protoio.NewDelimitedWriter(&stream)))
	return stream.Bytes()
}

func TestStockSnapshotsAreServedAndRestored(t *testing.T) {
	w := newTwins(t, 5)
	w.blocks(13)
	w.same(func(stores eitherStore) any { return snapshot(t, stores, 12) })

	stream := bytes.NewBuffer(snapshot(t, w.stock, 13))
	extension := snapshottypes.SnapshotItem{Item: &snapshottypes.SnapshotItem_Extension{Extension: &snapshottypes.SnapshotExtensionMeta{Name: "wasm"}}}
	require.NoError(t, protoio.NewDelimitedWriter(stream).WriteMsg(&extension))
	w.dir = t.TempDir()
	w.ours = openOurs(t, w.dir)
	mount(w.ours, w.names...)
	require.NoError(t, w.ours.LoadLatestVersion())
	restore := func(stream []byte) (snapshottypes.SnapshotItem, error) {
		return w.ours.Restore(13, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(bytes.NewReader(stream), 1<<20))
	}

	for _, cut := range []int{0, 7, stream.Len() / 2} {
		_, err := restore(stream.Bytes()[:cut])
		require.Error(t, err)
		require.Zero(t, w.ours.LatestVersion())
	}
	next, err := restore(stream.Bytes())
	require.NoError(t, err)
	require.Equal(t, extension, next)
	w.reopen(nil, w.names...)
	w.blocks(3)
	w.readsAgree(13)
}

func TestStockDataConverts(t *testing.T) {
	w := newTwins(t, 6)
	w.blocks(9)
	stock, err := multistore.ReadStock(w.stockDB)
	require.NoError(t, err)
	w.dir = t.TempDir()
	w.ours = openOurs(t, w.dir)

	ctx, interrupt := context.WithCancel(t.Context())
	require.ErrorIs(t, w.ours.Convert(ctx, stock, interrupt), context.Canceled)
	doctored := *stock
	doctored.Hash = make([]byte, 32)
	require.ErrorContains(t, w.ours.Convert(t.Context(), &doctored, func() {}), "damaged")
	require.Zero(t, w.ours.LatestVersion())

	var leaves int64
	require.NoError(t, w.ours.Convert(t.Context(), stock, func() { leaves++ }))
	require.Equal(t, stock.Leaves(), leaves)
	w.reopen(nil, w.names...)
	w.blocks(3)
	w.readsAgree(9)
}

func TestSeedingGivesTheHashOfSettingInOrder(t *testing.T) {
	w := newTwins(t, 7)
	w.same(func(stores eitherStore) any {
		return multistore.Seed(stores, keys["bank"], 10_000, func(i uint64) (key, value []byte) {
			return fmt.Appendf(nil, "b%05d", i), make([]byte, i%3)
		})
	})
	w.blocks(2)
	w.reopen(nil, w.names...)
	w.readsAgree(1)
}

func TestQueriesSeeWholeVersionsBesideCommits(t *testing.T) {
	ours, key := openOurs(t, t.TempDir()), []byte("version")
	mount(ours, "acc", "bank")
	require.NoError(t, ours.LoadLatestVersion())
	commit := func(version uint64) {
		for _, name := range []string{"acc", "bank"} {
			ours.GetKVStore(keys[name]).Set(key, binary.BigEndian.AppendUint64(nil, version))
		}
		ours.Commit()
	}
	commit(1)
	var done atomic.Bool
	var readers sync.WaitGroup
	for _, name := range []string{"acc", "bank"} {
		readers.Go(func() {
			for !done.Load() {
				id := ours.LastCommitID()
				answer, err := ours.Query(&types.RequestQuery{Path: "/" + name + "/key", Data: key, Height: id.Version, Prove: true})
				if err == nil {
					err = rootmulti.DefaultProofRuntime().VerifyValue(answer.ProofOps, id.Hash, "/"+name+"/version", binary.BigEndian.AppendUint64(nil, uint64(id.Version)))
				}
				if err != nil {
					t.Errorf("version %d: %v", id.Version, err)
					return
				}
			}
		})
	}
	for version := range uint64(50) {
		commit(2 + version)
	}
	done.Store(true)
	readers.Wait()
}
