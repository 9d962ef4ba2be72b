package datadir

import (
	"os"
	"path/filepath"
	"testing"

	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/util"
)

func TestACommandCutsNothingFromTheJournalOfAStockNodeThatIsRunning(t *testing.T) {
	data := New(t.TempDir(), nil)
	db, err := appdb.NewGoLevelDB(applicationDB, data.Path(), nil)
	require.NoError(t, err)
	defer db.Close()
	require.ErrorContains(t, data.CheckBeforeOpening(true, Application), "stop any node")
}

func TestACommandReadsPastNoDamagedTable(t *testing.T) {
	data := New(t.TempDir(), nil)
	db, err := appdb.NewGoLevelDB(applicationDB, data.Path(), nil)
	require.NoError(t, err)
	_, err = executeBusyBlock(db, true)
	require.NoError(t, err)
	require.NoError(t, db.DB().CompactRange(util.Range{}))
	require.NoError(t, db.Close())
	require.NoError(t, data.CheckState(appdb.GoLevelDBBackend, 0))

	tables, _ := filepath.Glob(data.Path(Application, "*.ldb"))
	require.Len(t, tables, 1)
	content, err := os.ReadFile(tables[0])
	require.NoError(t, err)
	for at := len(content) / 8; at < len(content)*7/8; at += 1000 {
		content[at] ^= 4
	}
	require.NoError(t, os.WriteFile(tables[0], content, 0o600))
	require.ErrorAs(t, data.CheckState(appdb.GoLevelDBBackend, 0), new(Damage))

	db, err = appdb.NewGoLevelDB(applicationDB, data.Path(), nil)
	require.NoError(t, err)
	defer db.Close()
	entries, err := Strict(db).Iterator(nil, nil)
	require.NoError(t, err)
	defer entries.Close()
	require.Panics(t, func() {
		for entries.Valid() {
			entries.Next()
		}
	})
}
