package node_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/node"
	"example.org/changeover/node/internal/datadir"
)

// command runs one of the daemon's commands on a stopped node.
func (p *process) command(arguments ...string) (string, error) {
	cmd := exec.Command(os.Args[0], append(arguments, "--home", p.config.RootDir)...)
	cmd.Env = append(os.Environ(), daemonVariable+"="+p.kind)
	output, err := cmd.CombinedOutput()
	return string(output), err
}

// With two validators, no block is made unless both reach the same app hash.
func TestBothKindsOfStoreShareAChainAndOneConverts(t *testing.T) {
	nodes := newNetwork(t, 2, 0)
	chunked, stock := nodes[0], nodes[1]
	settings := stock.path("config", "app.toml")
	require.NoError(t, os.WriteFile(settings, []byte("# from before the module was adopted\n"), 0o600))
	start(nodes...)
	stock.submit(payment(t, 1))
	chunked.awaitReady(chunked.awaitSaved(payment(t, 1)) + 3)
	require.DirExists(t, chunked.path("data", datadir.Chunked))
	require.NoDirExists(t, stock.path("data", datadir.Chunked))

	output, err := stock.command("convert-store")
	require.Error(t, err)
	require.Contains(t, output, "another node is using")
	stock.stop()
	exported, err := stock.command("export", "--modules-to-export=bank,records")
	require.NoError(t, err, exported)
	for range 2 { // as after a crash just before app.toml was changed
		output, err = stock.command("convert-store")
		require.NoError(t, err, output)
	}
	require.NoError(t, os.RemoveAll(stock.path("data", "application.db")))
	converted, err := stock.command("export", "--modules-to-export=bank,records")
	require.NoError(t, err, converted)
	require.Equal(t, exported, converted)

	chunked.stop()
	output, err = chunked.command("rollback")
	require.NoError(t, err, output)

	start(nodes...)
	chunked.submit(payment(t, 2))
	stock.awaitSaved(payment(t, 2))
	stock.awaitSignature(chunked)
	for _, p := range nodes {
		require.Empty(t, p.logLines("damaged", "fetching it"))
	}
}

// A kill just before app.toml is changed leaves the node on stock IAVL, where it goes on.
func TestAConversionThatWasLeftBehindIsMadeAgain(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	height := int64(0)
	for range 2 {
		validator.useStore(node.StockStore)
		start(validator)
		validator.awaitReady(height + 2)
		height = validator.stopAndTellHeight()
		output, err := validator.command("convert-store")
		require.NoError(t, err, output)
	}
	start(validator)
	validator.awaitReady(height + 2)
	validator.stop()
	output, err := validator.command("convert-store")
	require.Error(t, err)
	require.Contains(t, output, "already holds", "the chunked store is now the later")
}
