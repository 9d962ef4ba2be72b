package home

import (
	"path/filepath"
	"testing"

	"github.com/spf13/viper"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A stock node that ran our store would agree with the others, and show nothing.
func TestStockNodesAloneRunStockIAVL(t *testing.T) {
	s, err := scenario.Parse("chain.stock_nodes = 2")
	require.NoError(t, err)
	var stock []string
	for _, process := range layout.New(s, layout.Host{Name: "local", Has: layout.Need{Cores: 1}}).Chain.Nodes {
		if (Node{Process: process}).appConfig()["changeover"].(table)["store"] != "chunked" {
			stock = append(stock, process.Name)
		}
	}
	require.Equal(t, []string{"stock0", "stock1"}, stock)
}

func TestAFastNodeLeavesAnApplicationItsOwnMempool(t *testing.T) {
	s, err := scenario.Parse("chain.node = 'fast'")
	require.NoError(t, err)
	process := layout.New(s, layout.Host{Name: "local", Has: layout.Need{Cores: 1}}).Chain.Nodes[0]
	for _, own := range []bool{false, true} {
		switches := Node{Process: process, Daemon: &scenario.Daemon{OwnMempool: own}}.appConfig()["changeover"].(table)["fast"].(table)
		require.Equal(t, !own, switches["mempool"])
		require.Equal(t, true, switches["consensus"])
	}
}

func TestAScenarioCanChooseCometBFTsMempool(t *testing.T) {
	s, err := scenario.Parse("chain = {node = 'fast', mempool = 'cometbft'}")
	require.NoError(t, err)
	require.Equal(t, scenario.StockMempool, s.Chain.Mempool)
	process := layout.New(s, layout.Host{Name: "local", Has: layout.Need{Cores: 1}}).Chain.Nodes[0]
	own := Node{Process: process, StockMempool: true}.appConfig()["changeover"].(table)
	require.Equal(t, "cometbft", own["mempool"])
	require.Equal(t, false, own["fast"].(table)["mempool"])
}

// An application reads config.toml among its options, where a key that the file lacks is empty and not the default.
// Gaia finds its chain's id in this way.
func TestADaemonCanFindItsGenesisFileByItsOptions(t *testing.T) {
	s, err := scenario.Parse("")
	require.NoError(t, err)
	dir, process := t.TempDir(), layout.New(s, layout.Host{Name: "local", Has: layout.Need{Cores: 1}}).Chain.Nodes[0]
	require.NoError(t, Node{Process: process, Genesis: []byte("{}"), Daemon: &scenario.Daemon{}}.Write(dir))

	options := viper.New()
	options.SetConfigFile(filepath.Join(dir, "config", "config.toml"))
	require.NoError(t, options.ReadInConfig())
	require.FileExists(t, filepath.Join(dir, options.GetString("genesis_file")))
}
