package goleveldb_test

import (
	"testing"

	cometdb "github.com/cometbft/cometbft-db"
	appdb "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"
	"github.com/syndtr/goleveldb/leveldb/storage"

	"example.org/changeover/internal/compat/goleveldb"
)

func TestBothKindsOfDatabaseUseTheStorageAndReleaseIt(t *testing.T) {
	dir := t.TempDir()
	folder := func() storage.Storage {
		folder, err := storage.OpenFile(dir, false) // which locks it
		require.NoError(t, err)
		return folder
	}
	first, err := goleveldb.Open[cometdb.GoLevelDB](folder(), nil)
	require.NoError(t, err)
	require.NoError(t, first.Set([]byte("key"), []byte("value")))
	require.NoError(t, first.Close())

	second, err := goleveldb.Open[appdb.GoLevelDB](folder(), nil)
	require.NoError(t, err)
	value, err := second.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	require.NoError(t, second.Close())

	_, err = goleveldb.Open[struct{}](folder(), nil)
	require.ErrorContains(t, err, "[db] is gone")
	require.NoError(t, folder().Close())
}
