package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"cosmossdk.io/log"
	dbm "github.com/cosmos/cosmos-db"
	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	simtestutil "github.com/cosmos/cosmos-sdk/testutil/sims"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node"
)

func TestJoinInAnEmptyFolderWritesOurSettings(t *testing.T) {
	home, root := t.TempDir(), Command(node.Options{})
	root.SetArgs([]string{"join", "--home", home})
	require.ErrorContains(t, servercmd.Execute(root, envPrefix, home), "name one thing to trust")

	text, err := os.ReadFile(filepath.Join(home, "config", "app.toml"))
	require.NoError(t, err)
	require.Contains(t, string(text), `minimum-gas-prices = "0ulark"`)
	require.Contains(t, string(text), `pruning = "custom"`)
}

func TestFilesThatAPowerCutLeftEmptyAreMadeAgain(t *testing.T) {
	home, root := t.TempDir(), Command(node.Options{})
	names := []string{"app.toml", "client.toml", "config.toml", "node_key.json"}
	require.NoError(t, os.Mkdir(filepath.Join(home, "config"), 0o700))
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(home, "config", name), nil, 0o600))
	}
	root.SetArgs([]string{"init", "again", "--home", home})
	require.NoError(t, servercmd.Execute(root, envPrefix, home))
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(home, "config", name))
		require.NoError(t, err)
		require.NotEmpty(t, text, name)
	}
}

func TestAnExportRefusesWhatItWouldNotDo(t *testing.T) {
	export := exporter(larkspur.Plain)
	_, err := export(log.NewNopLogger(), dbm.NewMemDB(), -1, true, nil, simtestutil.NewAppOptionsWithFlagHome(t.TempDir()), nil)
	require.ErrorContains(t, err, "--for-zero-height is not supported")
	_, err = export(log.NewNopLogger(), dbm.NewMemDB(), -1, false, []string{"cosmosvaloper1kept"}, simtestutil.NewAppOptionsWithFlagHome(t.TempDir()), nil)
	require.ErrorContains(t, err, "--jail-allowed-addrs is not supported")
}
