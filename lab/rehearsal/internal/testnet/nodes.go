package testnet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/proxy"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/server"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

func startNodes(t *testing.T, options Options) []*cmtnode.Node {
	keys := make([]cmttypes.MockPV, options.Nodes)
	for i := range keys {
		keys[i] = cmttypes.NewMockPV()
	}
	people := population.Population{Seed: Seed, Accounts: Accounts, Records: Records, Balance: population.DefaultBalance}
	shared := larkspurtest.Genesis(t, people, keys[len(keys)-1].PrivKey.PubKey())
	nodes := make([]*cmtnode.Node, len(keys))
	for i, key := range keys {
		genesis, err := shared.ToGenesisDoc()
		require.NoError(t, err)
		require.NoError(t, genesis.ValidateAndComplete())
		nodes[i] = startNode(t, genesis, key, options)
	}
	return nodes
}

func startNode(t *testing.T, genesis *cmttypes.GenesisDoc, key cmttypes.MockPV, options Options) *cmtnode.Node {
	config := cmtconfig.DefaultConfig().SetRoot(t.TempDir())
	cmtconfig.EnsureRoot(config.RootDir)
	config.DBBackend = "memdb"
	config.RPC.ListenAddress = ""
	config.P2P.ListenAddress, config.P2P.PexReactor = "tcp://127.0.0.1:0", false
	config.P2P.FlushThrottleTimeout = 5 * time.Millisecond
	config.Consensus.PeerGossipSleepDuration = 5 * time.Millisecond
	config.Consensus.TimeoutCommit = 50 * time.Millisecond
	config.Mempool.Broadcast = !options.NoTxGossip

	chain, err := larkspur.NewInMemory(ChainID)
	require.NoError(t, err)
	app := server.NewCometABCIWrapper(chain)
	if options.WrapApp != nil {
		app = options.WrapApp(app)
	}
	node, err := cmtnode.NewNode(config, key, &p2p.NodeKey{PrivKey: ed25519.GenPrivKey()},
		proxy.NewLocalClientCreator(app),
		func() (*cmttypes.GenesisDoc, error) { return genesis, nil },
		cmtconfig.DefaultDBProvider, cmtnode.DefaultMetricsProvider(config.Instrumentation), cmtlog.NewNopLogger(), takeTurns)
	require.NoError(t, err)
	require.NoError(t, node.Start())
	t.Cleanup(func() { require.NoError(t, node.Stop()) })
	return node
}

// serveRPC serves a node's routes on a free port, which the node itself could not report.
func serveRPC(t *testing.T, node *cmtnode.Node) string {
	env, err := node.ConfigureRPC()
	require.NoError(t, err)
	env.Mempool = mempoolInTurn{env.Mempool, node.Switch().Reactor("MEMPOOL").(*turns)}
	routes, mux := env.GetRoutes(), http.NewServeMux()
	unsubscribe := rpcserver.OnDisconnect(func(client string) { _ = node.EventBus().UnsubscribeAll(context.Background(), client) })
	mux.HandleFunc("/websocket", rpcserver.NewWebsocketManager(routes, unsubscribe).WebsocketHandler)
	rpcserver.RegisterRPCFuncs(mux, routes, cmtlog.NewNopLogger())
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}
