package datadir

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

// imagingDB keeps a copy of a database after each batch, which is what a kill just then would leave.
type imagingDB struct {
	appdb.DB
	after func()
}

type imagingBatch struct {
	appdb.Batch
	after func()
}

func (d imagingDB) NewBatch() appdb.Batch { return imagingBatch{d.DB.NewBatch(), d.after} }
func (d imagingDB) NewBatchWithSize(size int) appdb.Batch {
	return imagingBatch{d.DB.NewBatchWithSize(size), d.after}
}

func (b imagingBatch) Write() error     { defer b.after(); return b.Batch.Write() }
func (b imagingBatch) WriteSync() error { defer b.after(); return b.Batch.WriteSync() }

// executeBusyBlock reads the whole of a store, and writes what depends on that to 1,000 keys. It returns the app hash.
func executeBusyBlock(db appdb.DB, fastNodes bool) (hash []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("panic: %v", cause)
		}
	}()
	state, key := cosmos.NewRootStore(db, log.NewNopLogger()), storetypes.NewKVStoreKey("bank")
	state.SetIAVLSyncPruning(true)
	state.SetIAVLDisableFastNode(!fastNodes)
	state.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
	if err := state.LoadLatestVersion(); err != nil {
		return nil, err
	}
	read, all := sha256.New(), state.GetKVStore(key).Iterator(nil, nil)
	for ; all.Valid(); all.Next() {
		read.Write(all.Value())
	}
	if err := all.Close(); err != nil {
		return nil, err
	}
	for i := range 1000 {
		state.GetKVStore(key).Set(fmt.Appendf(nil, "account %04d", i), read.Sum(make([]byte, 100)))
	}
	return state.Commit().Hash, nil
}

// IAVL writes a tree's new version in parts of 100 KB: first its index, if it keeps one, and last its root.
func TestStockIAVLExecutesABlockAgainAfterAKillAnywhereInItsCommit(t *testing.T) {
	for _, fastNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("iavl-disable-fastnode=", !fastNodes), func(t *testing.T) {
			open := func() appdb.DB {
				db, err := appdb.NewGoLevelDB(applicationDB, t.TempDir(), nil)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, db.Close()) })
				return db
			}
			db := open()
			_, err := executeBusyBlock(db, fastNodes)
			require.NoError(t, err)
			var images []map[string]string
			want, err := executeBusyBlock(imagingDB{db, func() { images = append(images, contents(t, db)) }}, fastNodes)
			require.NoError(t, err)

			for i, image := range images[:len(images)-1] { // the last has the whole commit
				left := open()
				for key, value := range image {
					require.NoError(t, left.Set([]byte(key), []byte(value)))
				}
				_, err := DropUnfinishedStores(left) // all that a start does to this database
				require.NoError(t, err)
				if got, err := executeBusyBlock(left, fastNodes); err != nil {
					t.Errorf("killed after write %d of %d: %v", i+1, len(images), err)
				} else if string(got) != string(want) {
					t.Errorf("killed after write %d of %d: the block gives app hash %X, and not %X", i+1, len(images), got, want)
				}
			}
		})
	}
}

func TestOnlyAnIndexThatHasLostKeysIsMadeAgain(t *testing.T) {
	db := appdb.NewMemDB()
	for range 2 {
		_, err := executeBusyBlock(db, true)
		require.NoError(t, err)
	}
	bank := appdb.NewPrefixDB(db, storePrefix("bank"))
	dropped, err := DropUnfinishedStores(db)
	require.NoError(t, err)
	require.Empty(t, dropped)
	require.Contains(t, contents(t, bank), indexNote)

	require.NoError(t, bank.Delete([]byte(indexPrefix+"account 0007"))) // as the first part of a block that only deletes
	_, err = DropUnfinishedStores(db)
	require.NoError(t, err)
	require.NotContains(t, contents(t, bank), indexNote)
}

// The SDK imports store after store, IAVL each in parts of 10,000 nodes, and the height is noted last.
func TestNothingIsLeftOfARestoreThatWasCutShort(t *testing.T) {
	keys := storetypes.NewKVStoreKeys("acc", "bank", "ibc/hooks")
	open := func(db appdb.DB) *rootmulti.Store {
		state := cosmos.NewRootStore(db, log.NewNopLogger())
		state.SetIAVLSyncPruning(true)
		state.SetIAVLDisableFastNode(true)
		for _, key := range keys {
			state.MountStoreWithDB(key, storetypes.StoreTypeIAVL, nil)
		}
		require.NoError(t, state.LoadLatestVersion())
		return state
	}
	source := open(appdb.NewMemDB())
	for block := range 3 {
		for i := range 2_000 {
			source.GetKVStore(keys["bank"]).Set(fmt.Append(nil, block, i), []byte{1})
		}
		source.Commit()
	}
	var snapshot bytes.Buffer
	require.NoError(t, source.Snapshot(3, protoio.NewDelimitedWriter(&snapshot)))

	db := appdb.NewMemDB()
	var images []map[string]string
	restored := open(imagingDB{db, func() { images = append(images, contents(t, db)) }})
	_, err := restored.Restore(3, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(&snapshot, 1<<20))
	require.NoError(t, err)
	for i, image := range images {
		left := appdb.NewMemDB()
		for key, value := range image {
			require.NoError(t, left.Set([]byte(key), []byte(value)))
		}
		_, err := DropUncommittedStores(left)
		require.NoError(t, err)
		want := len(image)
		if _, finished := image[heightNote]; !finished {
			want = 0
		}
		require.Equal(t, want, len(contents(t, left)), "killed after write %d of %d", i+1, len(images))
	}
}
