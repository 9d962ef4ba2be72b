package node

import (
	"path/filepath"
	"testing"

	"cosmossdk.io/log"
	storemetrics "cosmossdk.io/store/metrics"
	"cosmossdk.io/store/rootmulti"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/tree"
	"example.org/changeover/store"
)

func TestANodeDoesNotStartEmptyBesideItsState(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "chunked")
	open := func() (*store.Store, error) { return store.Open(dir, tree.Options{}) }
	db, err := chooseStore(dbm.NewMemDB(), Config{Store: ChunkedStore}, dir, open)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	_, err = chooseStore(dbm.NewMemDB(), Config{Store: StockStore}, dir, open)
	require.ErrorContains(t, err, `set store = "chunked"`)

	db = dbm.NewMemDB()
	stock := rootmulti.NewStore(db, log.NewNopLogger(), storemetrics.NewNoOpMetrics())
	require.NoError(t, stock.LoadLatestVersion())
	stock.Commit()
	_, err = chooseStore(db, Config{Store: ChunkedStore}, dir, open)
	require.ErrorContains(t, err, "convert-store")
}
