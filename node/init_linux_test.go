package node_test

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	genutilcli "github.com/cosmos/cosmos-sdk/x/genutil/client/cli"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/node"
)

func init() {
	programs["with the SDK's init"] = func(root *cobra.Command) {
		root.AddCommand(genutilcli.InitCmd(larkspur.Plain.Basics(), ""))
		node.AddCommands(root, "", newLarkspur, nil, node.Options{})
	}
}

func TestWhatAnyChainsInitWritesOutlivesALossOfPower(t *testing.T) {
	t.Parallel()
	p := newProcess(t)
	p.kind = "with the SDK's init"
	require.NoError(t, os.RemoveAll(p.path("config")))
	disk := newVolatileDisk(p)
	p.launch(exec.Command(os.Args[0], "init", "new", "--home", p.config.RootDir))
	p.cmd = nil
	require.NoError(t, <-p.exited)
	disk.losePower(t, rand.New(rand.NewPCG(1, 1)), func() tear { return tearAll })
	for _, name := range []string{"node_key.json", "priv_validator_key.json", "genesis.json", "config.toml", "app.toml"} {
		require.NotEmpty(t, must(os.ReadFile(p.path("config", name))), name)
	}
}
