package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"example.org/changeover/lab/rehearsal/internal/testnet"
)

func TestARefusalIsPassedOnOnlyIfNoOtherNodeHadTheTransaction(t *testing.T) {
	t.Parallel()
	nodes := startFit(t, testnet.Options{Nodes: 2}).Nodes
	var dying atomic.Bool // the next node to be sent a transaction dies before it answers
	for i, node := range nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.RPC})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if r.Body = io.NopCloser(bytes.NewReader(body)); bytes.Contains(body, []byte("broadcast_tx")) && dying.Swap(false) {
				panic(http.ErrAbortHandler)
			}
			proxy.ServeHTTP(w, r)
		}))
		t.Cleanup(front.Close)
		server, listener := grpc.NewServer(), testnet.Listen(t)
		txtypes.RegisterServiceServer(server, &duplicates{dying: &dying, die: server.Stop})
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		nodes[i].RPC, nodes[i].GRPC = front.Listener.Addr().String(), listener.Addr().String()
	}
	address, grpcAddress := testnet.Gateway(t, nodes)
	for _, node := range nodes {
		testnet.Await(t, node.Name, func() bool { return ask(t, address, node.Name) == node.Name })
	}

	client, err := rpchttp.New("http://"+address, "/websocket")
	require.NoError(t, err)
	verdict, err := client.BroadcastTxSync(t.Context(), cmttypes.Tx("nonsense"))
	require.NoError(t, err)
	require.NotZero(t, verdict.Code)
	dying.Store(true)
	_, err = client.BroadcastTxSync(t.Context(), cmttypes.Tx("more nonsense"))
	require.Error(t, err)

	conn, err := grpc.NewClient(grpcAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	answer, err := txtypes.NewServiceClient(conn).BroadcastTx(t.Context(), &txtypes.BroadcastTxRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 19, answer.TxResponse.Code)
	dying.Store(true)
	_, err = txtypes.NewServiceClient(conn).BroadcastTx(t.Context(), &txtypes.BroadcastTxRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestAnErrorThatDeniesATransactionIsPassedOnOnlyIfNoNodeMayHaveKeptIt(t *testing.T) {
	t.Parallel()
	const (
		dies, full, known = "", "mempool is full", "tx already exists in cache"
		behind            = "catching up: this node cannot tell whether the chain has stalled"
		kept              = "catching up, or cut off: it is kept here and may still take effect"
		doubt             = "may take effect though"
	)
	nodes := startFit(t, testnet.Options{Nodes: 2}).Nodes
	var script atomic.Pointer[[2]string] // what the first node to be asked says, and what any later one does
	var asked atomic.Int32
	for i, node := range nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.RPC})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if r.Body = io.NopCloser(bytes.NewReader(body)); !bytes.Contains(body, []byte("broadcast_tx")) {
				proxy.ServeHTTP(w, r)
			} else if words := script.Load()[min(asked.Add(1)-1, 1)]; words == dies {
				panic(http.ErrAbortHandler)
			} else {
				_, _ = fmt.Fprintf(w, `{"jsonrpc":"2.0","id":0,"error":{"code":-32603,"message":"Internal error","data":%q}}`, words)
			}
		}))
		t.Cleanup(front.Close)
		nodes[i].RPC = front.Listener.Addr().String()
	}
	address, _ := testnet.Gateway(t, nodes)
	for _, c := range []struct{ first, second, want string }{
		{dies, full, doubt}, {dies, behind, doubt}, {kept, full, doubt}, {behind, dies, doubt},
		{behind, full, full}, {behind, behind, behind}, {dies, known, known}, {kept, behind, kept},
	} {
		var said []byte
		testnet.Await(t, "two nodes to be asked", func() bool { // after a death only one is fit, for a moment
			script.Store(&[2]string{c.first, c.second})
			asked.Store(0)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address, strings.NewReader(`{"method":"broadcast_tx_sync"}`))
			require.NoError(t, err)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			defer response.Body.Close()
			said, err = io.ReadAll(response.Body)
			return err == nil && asked.Load() > 1
		})
		assert.Contains(t, string(said), c.want, "%+v", c)
	}
}

// duplicates answers as the SDK does of a transaction that gossip has brought first.
type duplicates struct {
	txtypes.UnimplementedServiceServer
	dying *atomic.Bool
	die   func()
}

func (d *duplicates) BroadcastTx(ctx context.Context, _ *txtypes.BroadcastTxRequest) (*txtypes.BroadcastTxResponse, error) {
	if d.dying.Swap(false) {
		go d.die()
		<-ctx.Done()
	}
	return &txtypes.BroadcastTxResponse{TxResponse: &sdk.TxResponse{Code: 19}}, nil
}
