package cli

import (
	"fmt"
	"testing"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/admit"
	"example.org/changeover/node/internal/configfile"
	"example.org/changeover/node/internal/home"
)

// savedBy is the config.toml that join leaves in a new home.
func savedBy(t *testing.T, flags joinFlags, serverCtx *server.Context) map[string]any {
	config := serverCtx.Config.SetRoot(t.TempDir())
	cmtconfig.EnsureRoot(config.RootDir)
	flags.trustHeight, flags.trustHash = 3, fmt.Sprintf("%064X", 1)
	require.NoError(t, flags.apply(config))
	require.NoError(t, flags.saveSettings(serverCtx))
	saved, err := configfile.Read(home.ConfigFile(config))
	require.NoError(t, err)
	return saved
}

func TestJoinSavesItsOwnFlagsOnlyFromTheCommandLine(t *testing.T) {
	flags := joinFlags{rpc: []string{"http://me:hunter2@127.0.0.1:1"}, peers: []string{fmt.Sprintf("%040x@127.0.0.1:2", 1)}}
	saved := savedBy(t, flags, server.NewDefaultContext())
	require.Equal(t, admit.ServerOfAVariable+","+admit.ServerOfAVariable, saved["statesync.rpc_servers"])
	require.Empty(t, saved["p2p.persistent_peers"])

	flags.given = []string{"chain-rpc", "peers"}
	saved = savedBy(t, flags, server.NewDefaultContext())
	require.Contains(t, saved["statesync.rpc_servers"], flags.rpc[0])
	require.Equal(t, flags.peers[0], saved["p2p.persistent_peers"])
}

func TestJoinLeavesAConfigThatIsValidWithoutItsVariables(t *testing.T) {
	serverCtx := server.NewDefaultContext()
	serverCtx.Viper.Set("statesync.rpc_servers", "http://127.0.0.1:1")
	require.NoError(t, serverCtx.Viper.Unmarshal(serverCtx.Config))
	saved := savedBy(t, joinFlags{}, serverCtx)
	require.False(t, saved["statesync.enable"] == true && saved["statesync.rpc_servers"] == "", "state sync is on without servers")
}

func TestJoinKeepsTheServersOfAFileBesideAVariablesAndDialsNoStandIn(t *testing.T) {
	for own, named := range map[string][]string{"": {}, "a:1": {"a:1"}, "a:1,b:2": {"a:1", "b:2"}} {
		serverCtx, flags := server.NewDefaultContext(), joinFlags{rpc: []string{"http://me:hunter2@127.0.0.1:1"}}
		config := serverCtx.Config.SetRoot(t.TempDir())
		cmtconfig.EnsureRoot(config.RootDir)
		require.NoError(t, configfile.Set(home.ConfigFile(config), map[string]any{"statesync.rpc_servers": own}))
		config.StateSync.TrustHeight, config.StateSync.TrustHash = 3, fmt.Sprintf("%064X", 1)
		require.NoError(t, flags.saveSettings(serverCtx))

		file, later := viper.New(), cmtconfig.DefaultConfig()
		file.SetConfigFile(home.ConfigFile(config))
		require.NoError(t, file.ReadInConfig())
		require.NoError(t, file.Unmarshal(later))
		require.True(t, later.StateSync.Enable)
		require.NoError(t, later.ValidateBasic(), own)
		require.NoError(t, TakeJoinsVariables(later))
		require.Equal(t, named, later.StateSync.RPCServers)
	}
}
