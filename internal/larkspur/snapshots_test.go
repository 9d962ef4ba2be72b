package larkspur_test

import (
	"testing"

	"cosmossdk.io/log"
	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestASnapshotIsTheSameAsAStockNodeWouldMake(t *testing.T) {
	c := newChain(t)
	for sequence := range uint64(3) {
		c.block(larkspurtest.Tx(t, people, 0, sequence, pay(people.Address(1), 25)))
	}
	height := uint64(c.height - 1)
	newStore := func() *snapshots.Store {
		store, err := snapshots.NewStore(dbm.NewMemDB(), t.TempDir())
		require.NoError(t, err)
		return store
	}
	stock, err := snapshots.NewManager(newStore(), snapshottypes.SnapshotOptions{}, c.CommitMultiStore(), nil, log.NewNopLogger()).Create(height)
	require.NoError(t, err)

	app, err := larkspur.New(log.NewNopLogger(), c.db, viper.New(), baseapp.SetSnapshot(newStore(), snapshottypes.SnapshotOptions{}))
	require.NoError(t, err)
	ours, err := app.SnapshotManager().Create(height)
	require.NoError(t, err)
	require.Equal(t, stock, ours)
}
