package node

import (
	"testing"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestANodeRefusesAnApplicationThatTakesNoHeartbeats(t *testing.T) {
	stock := baseapp.NewBaseApp("stock", log.NewNopLogger(), dbm.NewMemDB(), nil)
	require.ErrorContains(t, checkWiring(stock), "call wiring.Install")
}

// A root command seldom silences it, and a hundred lines of flags would bury the end of a failed node's log.
func TestANodeThatFailsPrintsNoUsage(t *testing.T) {
	root := &cobra.Command{}
	AddCommands(root, "", nil, nil, Options{})
	for _, name := range []string{"start", "join"} {
		cmd, _, err := root.Find([]string{name})
		require.NoError(t, err)
		require.True(t, cmd.SilenceUsage, name)
	}
}

func TestANodeRefusesToListenWhereItWouldNotServe(t *testing.T) {
	config := cmtconfig.DefaultConfig()
	config.RPC.GRPCListenAddress = "tcp://127.0.0.1:36658"
	require.ErrorContains(t, new(follower).chooseParts(nil, config), "grpc_laddr")
}
