package node

import (
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/stretchr/testify/require"
)

func TestANodeRefusesAnApplicationThatTakesNoHeartbeats(t *testing.T) {
	stock := baseapp.NewBaseApp("stock", log.NewNopLogger(), dbm.NewMemDB(), nil)
	require.ErrorContains(t, checkWiring(stock), "call wiring.Install")
}
