package comet_test

import (
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestKVIndexersReadWhatANodeWrites(t *testing.T) {
	db, tx := dbm.NewMemDB(), types.Tx("paid")
	txs, blocks, err := comet.IndexerFromConfig(config.DefaultConfig(), func(*config.DBContext) (dbm.DB, error) { return db, nil }, "test-1")
	require.NoError(t, err)
	require.NoError(t, txs.Index(&abci.TxResult{Height: 3, Tx: tx}))
	require.NoError(t, blocks.Index(types.EventDataNewBlockEvents{Height: 3}))

	txs, blocks = comet.NewKVIndexers(db)
	found, err := txs.Get(tx.Hash())
	require.NoError(t, err)
	require.NotNil(t, found)
	has, err := blocks.Has(3)
	require.NoError(t, err)
	require.True(t, has)
}
