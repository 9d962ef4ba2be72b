package commands

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cosmos/cosmos-sdk/server"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// A restart under a new id leaves client.toml as it was.
func TestAHomeThatNamesTwoChainsSignsForNeitherUnasked(t *testing.T) {
	home, node, cmd := t.TempDir(), server.NewDefaultContext(), &cobra.Command{}
	node.Config.SetRoot(home)
	cmd.SetContext(context.WithValue(t.Context(), server.ServerContextKey, node))
	require.NoError(t, os.Mkdir(filepath.Join(home, "config"), 0o700))
	chainGiven := func(client, genesis, flag string) (string, error) {
		require.NoError(t, os.WriteFile(filepath.Join(home, "config", "client.toml"), []byte(`chain-id = "`+client+`"`), 0o600))
		require.NoError(t, os.WriteFile(node.Config.GenesisFile(), []byte(`{"chain_id": "`+genesis+`"}`), 0o600))
		return chainOf(cmd, flag)
	}
	_, err := chainGiven("alder-1", "alder-2", "")
	require.ErrorContains(t, err, `client.toml names "alder-1", and genesis.json "alder-2"`)
	for _, given := range [][3]string{{"alder-1", "alder-3", "alder-2"}, {"alder-2", "alder-2", ""}, {"", "alder-2", ""}, {"alder-2", "test-chain-x", ""}} {
		id, err := chainGiven(given[0], given[1], given[2])
		require.NoError(t, err)
		require.Equal(t, "alder-2", id)
	}
}
