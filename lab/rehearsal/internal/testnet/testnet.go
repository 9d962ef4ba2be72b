// Package testnet runs a small Larkspur inside a test's process: the real application on real
// CometBFT nodes, with their RPC behind proxies and a gateway. It is for testing a rehearsal's
// clients without building any binary.
package testnet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/testing/testswitch"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/wire"
)

// What a client must know of the chain.
const (
	ChainID  = larkspurtest.ChainID
	Denom    = larkspur.Denom
	Seed     = 1
	Accounts = 20
	Records  = 20
)

const patience = 2 * time.Minute

// Options describe the nodes. The last one is the only validator.
type Options struct {
	Nodes int
	// NoTxGossip leaves each transaction with the node that it was sent to.
	NoTxGossip bool
	// Liar makes the first node serve false headers.
	Liar bool
	// WrapApp, if set, stands between each node and its application.
	WrapApp func(abci.Application) abci.Application
}

// Network is a running chain. It stops when the test ends.
type Network struct {
	Wire    *wire.Network  // carries every RPC connection to a node, but not the nodes' own
	Nodes   []gateway.Node // named peer0, peer1...
	Gateway string         // host:port of its RPC

	t         *testing.T
	validator *cmtnode.Node
}

// Start returns once every node has executed a block. Until then the SDK refuses every transaction.
func Start(t *testing.T, options Options) *Network {
	n := &Network{Wire: wire.New(), t: t}
	t.Cleanup(n.Wire.Close)
	var switches []*p2p.Switch
	nodes := startNodes(t, options)
	for i, node := range nodes {
		address := serveRPC(t, node)
		if i == 0 && options.Liar {
			address = serveLies(t, address)
		}
		name := fmt.Sprintf("peer%d", i)
		address, err := n.Wire.Open(wire.Route{From: "client", To: name, Listen: "127.0.0.1:0", Target: address})
		require.NoError(t, err)
		n.Nodes, n.validator = append(n.Nodes, gateway.Node{Name: name, RPC: address}), node
		switches = append(switches, node.Switch())
		for j := range i {
			testswitch.Connect(switches, i, j)
		}
	}
	n.Gateway, _ = Gateway(t, n.Nodes)
	n.AwaitBlocks(2)
	for _, node := range nodes {
		Await(t, "every node to follow", func() bool { return node.BlockStore().Height() >= 2 })
	}
	return n
}

// Gateway runs a gateway until the test ends, and returns its addresses.
func Gateway(t *testing.T, nodes []gateway.Node) (rpc, grpc string) {
	rpcListener, grpcListener := Listen(t), Listen(t)
	t.Cleanup(Go(t, func(ctx context.Context) error {
		return gateway.Serve(ctx, gateway.Config{ChainID: ChainID, Nodes: nodes}, rpcListener, grpcListener)
	}))
	return rpcListener.Addr().String(), grpcListener.Addr().String()
}

// Height is that of the last committed block.
func (n *Network) Height() int64 { return n.validator.BlockStore().Height() }

// Hash is that of the block at a height.
func (n *Network) Hash(height int64) []byte {
	Await(n.t, "a block", func() bool { return n.Height() >= height })
	return n.validator.BlockStore().LoadBlockMeta(height).BlockID.Hash
}

// AwaitBlocks waits for some more blocks.
func (n *Network) AwaitBlocks(count int64) { n.Hash(n.Height() + count) }

// Await fails the test if a condition does not come to hold, however slow the machine.
func Await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "gave up waiting for %s", what)
	}
}

// Go runs an actor until stop is called, which waits for it and checks that it did not fail.
func Go(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	return func() {
		cancel()
		require.NoError(t, <-result)
	}
}

// Listen opens a free port on loopback.
func Listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// Entries reads a whole record.
func Entries(t *testing.T, dir string) []record.Entry {
	var entries []record.Entry
	for entry, err := range record.Entries(dir) {
		require.NoError(t, err)
		entries = append(entries, entry)
	}
	return entries
}

var appHash = regexp.MustCompile(`"app_hash":"[0-9A-F]{8}`)

// serveLies stands in front of a node, and alters the app hash of every header that it serves.
func serveLies(t *testing.T, address string) string {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode == http.StatusSwitchingProtocols {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(appHash.ReplaceAll(body, []byte(`"app_hash":"DEADBEEF`))))
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}
