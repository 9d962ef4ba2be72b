package node

import (
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"changeover/larkspur"
)

func TestANodeRefusesAnApplicationThatTakesNoHeartbeats(t *testing.T) {
	stock := baseapp.NewBaseApp("stock", log.NewNopLogger(), dbm.NewMemDB(), nil)
	require.ErrorContains(t, checkWiring(stock), "call wiring.Install")

	app, err := larkspur.New(log.NewNopLogger(), dbm.NewMemDB(), viper.New(), baseapp.SetMempool(mempool.NewSenderNonceMempool()))
	require.NoError(t, err)
	require.ErrorContains(t, checkWiring(app), "max-txs = -1")
}
