package daemon

import (
	"os"
	"path/filepath"
	"testing"

	servercmd "github.com/cosmos/cosmos-sdk/server/cmd"
	"github.com/stretchr/testify/require"

	"changeover/node"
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
