package node

import (
	"net"
	"testing"

	"cosmossdk.io/log"
	cmtconfig "github.com/cometbft/cometbft/config"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	serverconfig "github.com/cosmos/cosmos-sdk/server/config"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/appstore"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
)

func TestANodeRefusesAnApplicationThatTakesNoHeartbeats(t *testing.T) {
	stock := baseapp.NewBaseApp("stock", log.NewNopLogger(), dbm.NewMemDB(), nil)
	require.ErrorContains(t, appstore.CheckWiring(stock), "call wiring.Install")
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

func TestACheckRefusesSettingsThatNoFlagReaches(t *testing.T) {
	for setting, spoil := range map[string]func(*home.Home){
		"":                       func(*home.Home) {},
		"[api]: address":         func(h *home.Home) { h.SDK.API.Enable, h.SDK.API.Address = true, "localhost:1317" },
		"prometheus_listen_addr": func(h *home.Home) { h.Comet.Instrumentation.PrometheusListenAddr = "x" },
		"[blocksync]: version":   func(h *home.Home) { h.Comet.BlockSync.Version = "v1" },
		"external_address":       func(h *home.Home) { h.Comet.P2P.ExternalAddress = "example.org" },
		"two rpc_servers":        func(h *home.Home) { h.Comet.StateSync.Enable = true },
		"swarm-port":             func(h *home.Home) { h.Settings.SwarmPort = 26656 },
	} {
		h := &home.Home{Comet: cmtconfig.DefaultConfig().SetRoot(t.TempDir()), SDK: *serverconfig.DefaultConfig(), Settings: home.Settings{Store: home.ChunkedStore}}
		h.Anchor.Config, h.Comet.Moniker, h.Comet.Instrumentation.Prometheus = h.Comet, "alder", true
		h.Data = datadir.InHome(h.Comet, nil)
		spoil(h)
		if err := checkSettings(h); setting == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, setting)
		}
	}
}

func TestACheckRefusesAnAddressJustIfTheMachineCannotListenOnIt(t *testing.T) {
	h := &home.Home{Comet: cmtconfig.DefaultConfig()}
	h.Comet.SetRoot(t.TempDir()).Moniker = "alder"
	h.Comet.RPC.ListenAddress = "tcp://203.0.113.77:26657"
	listener, lacked := new(net.ListenConfig).Listen(t.Context(), "tcp", "203.0.113.77:0")
	if lacked == nil { // some machines allow any address
		require.NoError(t, listener.Close())
	}
	require.Equal(t, lacked != nil, h.CheckSettings() != nil)
}

func TestANodeRefusesToListenWhereItWouldNotServe(t *testing.T) {
	config := cmtconfig.DefaultConfig()
	config.RPC.GRPCListenAddress = "tcp://127.0.0.1:36658"
	require.ErrorContains(t, new(follower).chooseParts(nil, config), "grpc_laddr")
}
