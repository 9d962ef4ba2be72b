package datadir

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"cosmossdk.io/log"
	"cosmossdk.io/store/rootmulti"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	appdb "github.com/cosmos/cosmos-db"
	protoio "github.com/cosmos/gogoproto/io"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
)

// tardyDB is slow to write the batches that nobody has asked it to sync, which IAVL's importer writes in the background.
type tardyDB struct{ appdb.DB }

type tardyBatch struct{ appdb.Batch }

func (d tardyDB) NewBatch() appdb.Batch { return tardyBatch{d.DB.NewBatch()} }

func (b tardyBatch) Write() error {
	time.Sleep(300 * time.Millisecond)
	return b.Batch.Write()
}

// This holds go.mod to an IAVL that waits for such a batch before it builds its index. Version 1.2.2 does not.
func TestAnImportedStoreHasEveryKeyInItsIndex(t *testing.T) {
	const keys = 5_100 // just over one batch of 10,000 nodes
	bank := storetypes.NewKVStoreKey("bank")
	open := func(db appdb.DB) *rootmulti.Store {
		stores := cosmos.NewRootStore(db, log.NewNopLogger())
		stores.MountStoreWithDB(bank, storetypes.StoreTypeIAVL, nil)
		require.NoError(t, stores.LoadLatestVersion())
		return stores
	}
	source := open(appdb.NewMemDB())
	for i := range keys {
		source.GetKVStore(bank).Set(fmt.Append(nil, i), []byte{1})
	}
	source.Commit()
	var snapshot bytes.Buffer
	require.NoError(t, source.Snapshot(1, protoio.NewDelimitedWriter(&snapshot)))

	db, err := appdb.NewGoLevelDB(applicationDB, t.TempDir(), nil)
	require.NoError(t, err)
	defer db.Close()
	imported := open(tardyDB{db})
	_, err = imported.Restore(1, snapshottypes.CurrentFormat, protoio.NewDelimitedReader(&snapshot, 1<<20))
	require.NoError(t, err)
	for i := range keys {
		require.NotNil(t, imported.GetKVStore(bank).Get(fmt.Append(nil, i)), "key %d is missing", i)
	}
}
