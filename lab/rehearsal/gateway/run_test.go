package gateway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/internal/testnet"
)

// ask returns the node that answered, or "" if none did.
func ask(t *testing.T, address, wanted string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/status", nil)
	require.NoError(t, err)
	request.Header.Set(gateway.NodeHeader, wanted)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.Header.Get(gateway.NodeHeader)
}

func startFit(t *testing.T, options testnet.Options) *testnet.Network {
	network := testnet.Start(t, options)
	for _, node := range network.Nodes[1:] {
		testnet.Await(t, node.Name, func() bool { return ask(t, network.Gateway, node.Name) == node.Name })
	}
	return network
}

func TestAClientNoticesNothingWhenItsNodeIsCutOff(t *testing.T) {
	t.Parallel()
	network := startFit(t, testnet.Options{Nodes: 3})
	client, err := rpchttp.New("http://"+network.Gateway, "/websocket")
	require.NoError(t, err)
	var last int64
	for range 3 {
		primary := ask(t, network.Gateway, "")
		heal := network.Wire.Partition(primary)
		for range 20 {
			answer, err := client.Status(t.Context())
			require.NoError(t, err)
			require.GreaterOrEqual(t, answer.SyncInfo.LatestBlockHeight, last)
			last = answer.SyncInfo.LatestBlockHeight
			_, err = client.Commit(t.Context(), &last)
			require.NoError(t, err)
		}
		require.Empty(t, ask(t, network.Gateway, primary), "a client that insists on a node gets no other")
		heal()
	}
}

func TestAClientNoticesNothingWhenItsNodeSaysThatItIsStopping(t *testing.T) {
	t.Parallel()
	nodes := startFit(t, testnet.Options{Nodes: 2}).Nodes
	var stopping atomic.Value
	for i, node := range nodes {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.RPC})
		front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if stopping.Load() == node.Name {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				proxy.ServeHTTP(w, r)
			}
		}))
		t.Cleanup(front.Close)
		nodes[i].RPC = front.Listener.Addr().String()
	}
	address, _ := testnet.Gateway(t, nodes)
	for _, node := range nodes {
		testnet.Await(t, node.Name, func() bool { return ask(t, address, node.Name) == node.Name })
	}
	stopping.Store(ask(t, address, ""))
	require.NotContains(t, []any{"", stopping.Load()}, ask(t, address, ""))
}

func TestASubscriptionEndsWithItsNode(t *testing.T) {
	t.Parallel()
	network := startFit(t, testnet.Options{Nodes: 2})
	conn, response, err := new(websocket.Dialer).Dial("ws://"+network.Gateway+"/websocket", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	defer conn.Close()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(2*time.Minute)))
	require.NoError(t, conn.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":0,"method":"subscribe","params":{"query":"tm.event='NewBlock'"}}`)))
	_, _, err = conn.ReadMessage()
	require.NoError(t, err)

	network.Wire.Partition(response.Header.Get(gateway.NodeHeader))
	for err == nil {
		_, _, err = conn.ReadMessage()
	}
	require.True(t, websocket.IsUnexpectedCloseError(err), err)
}

func TestALiarIsTakenOutOfService(t *testing.T) {
	t.Parallel()
	network := startFit(t, testnet.Options{Nodes: 3, Liar: true})
	testnet.Await(t, "the liar to catch up", func() bool {
		client, err := rpchttp.New("http://"+network.Nodes[0].RPC, "/websocket")
		require.NoError(t, err)
		answer, err := client.Status(t.Context())
		return err == nil && !answer.SyncInfo.CatchingUp
	})
	testnet.Await(t, "forty blocks in a row without the liar", func() bool {
		for range 40 {
			if network.AwaitBlocks(1); ask(t, network.Gateway, "peer0") != "" {
				return false
			}
		}
		return true
	})
}

func TestLiarsWhoAgreeDoNotOutvoteAnHonestNode(t *testing.T) {
	t.Parallel()
	network := startFit(t, testnet.Options{Nodes: 2, Liar: true})
	liar, honest := network.Nodes[0], network.Nodes[1]
	testnet.Await(t, "the liar to catch up", func() bool {
		client, err := rpchttp.New("http://"+liar.RPC, "/websocket")
		require.NoError(t, err)
		answer, err := client.Status(t.Context())
		return err == nil && !answer.SyncInfo.CatchingUp
	})
	accomplice := gateway.Node{Name: "accomplice", RPC: liar.RPC}
	address, _ := testnet.Gateway(t, []gateway.Node{liar, accomplice, honest})
	testnet.Await(t, "forty blocks in a row with the honest node alone", func() bool {
		for range 40 {
			if network.AwaitBlocks(1); ask(t, address, "") != honest.Name || ask(t, address, liar.Name)+ask(t, address, accomplice.Name) != "" {
				return false
			}
		}
		return true
	})
}

func TestGRPCKeepsItsCodesAndOutlivesANode(t *testing.T) {
	t.Parallel()
	nodes := startFit(t, testnet.Options{Nodes: 2}).Nodes
	servers := map[string]*grpc.Server{}
	for i := range nodes {
		server, listener := grpc.NewServer(), testnet.Listen(t)
		grpc_health_v1.RegisterHealthServer(server, health.NewServer())
		go func(l net.Listener) { _ = server.Serve(l) }(listener)
		t.Cleanup(server.Stop)
		servers[nodes[i].Name], nodes[i].GRPC = server, listener.Addr().String()
	}
	_, address := testnet.Gateway(t, nodes)
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	check := func(service string) (node string, err error) {
		var header metadata.MD
		_, err = grpc_health_v1.NewHealthClient(conn).Check(context.Background(),
			&grpc_health_v1.HealthCheckRequest{Service: service}, grpc.Header(&header))
		if err == nil {
			node = header.Get(gateway.NodeHeader)[0]
		}
		return node, err
	}

	var first string
	testnet.Await(t, "an answer", func() bool { first, err = check(""); return err == nil })
	_, err = check("no such service")
	require.Equal(t, codes.NotFound, status.Code(err))
	servers[first].Stop()
	second, err := check("")
	require.NoError(t, err)
	require.NotEqual(t, first, second)
}
