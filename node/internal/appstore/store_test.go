package appstore

import (
	"path/filepath"
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/fast/multistore"
	"example.org/changeover/internal/fast/tree"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/storeseam"
)

func TestANodeDoesNotStartEmptyBesideItsState(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "chunked")
	open := func() (storeseam.Store, error) { return multistore.Open(dir, tree.Options{}) }
	db, err := Choose(dbm.NewMemDB(), home.Settings{Store: home.ChunkedStore}, dir, open)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	_, err = Choose(dbm.NewMemDB(), home.Settings{Store: home.StockStore}, dir, open)
	require.ErrorContains(t, err, `set store = "chunked"`)

	db = dbm.NewMemDB()
	stock := cosmos.NewRootStore(db, log.NewNopLogger())
	require.NoError(t, stock.LoadLatestVersion())
	stock.Commit()
	_, err = Choose(db, home.Settings{Store: home.ChunkedStore}, dir, open)
	require.ErrorContains(t, err, "convert-store")
}
