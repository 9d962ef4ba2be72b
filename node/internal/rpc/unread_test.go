package rpc

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

func TestALargeEventIsCopiedForNoSubscriber(t *testing.T) {
	const size, sockets, each = 4 << 20, 4, 5
	s := newSite(t, nil)
	var subscribers []*websocket.Conn
	for range sockets {
		socket := s.socket(wallet)
		for i := range each {
			require.NotContains(t, ask(t, socket, fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"subscribe","params":["tx.height > %d"]}`, i, i)), "error")
		}
		subscribers = append(subscribers, socket)
	}
	event := cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 99, Result: abci.ExecTxResult{Log: strings.Repeat("x", size)}}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.events.Publish(cmttypes.EventTx, event)
	for range each {
		for _, socket := range subscribers {
			_, message, err := socket.NextReader()
			require.NoError(t, err)
			read, err := io.Copy(io.Discard, message)
			require.NoError(t, err)
			require.Greater(t, read, int64(size))
		}
	}
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(size*sockets*each), "which would be one copy each")

	s.events.Publish(cmttypes.EventTx, event)
	var answer rpctypes.RPCResponse
	require.NoError(t, subscribers[0].ReadJSON(&answer))
	require.Greater(t, len(answer.Result), size)
}

func TestAnswersThatFindNoRoomHaveABoundTooAndOneTextCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, shared := newHurried(100), make([]byte, 60)
		var leaves []func()
		for range 5 {
			leave, err := h.take(shared)
			require.NoError(t, err)
			leaves = append(leaves, leave)
		}
		for _, leave := range leaves {
			_, err := h.take(make([]byte, 60))
			require.Error(t, err)
			leave()
		}
		_, err := h.take(make([]byte, 200))
		require.NoError(t, err)
	})
}

// Only those that are known to be light may go without, so a route that is added has a turn.
func TestEveryRouteOfTheRPCWaitsForATurn(t *testing.T) {
	var ran atomic.Int64
	routes := (&rpccore.Environment{}).GetRoutes()
	routes["a_chains_own"] = nil
	for name := range routes {
		routes[name] = rpcserver.NewRPCFunc(func(*rpctypes.Context) (*string, error) { ran.Add(1); return new(""), nil }, "")
	}
	s := newSite(t, func() string { return "" }, func(server *Server) {
		server.shares.reads, server.shares.queries = fair.NewTurns(0, time.Hour), fair.NewTurns(0, time.Hour)
	})
	s.server.Serve(Routes{Stock: routes})
	call := func(ctx context.Context, method, path, body string) error {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+s.address+path, strings.NewReader(body)) // which is well formed
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			_, err = io.Copy(io.Discard, response.Body)
			_ = response.Body.Close()
		}
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		patience, isLight := 20*time.Millisecond, slices.Contains(lightMethods, name) || isBroadcast(name)
		if isLight {
			patience = time.Minute
		}
		lone := request("1", name, "[]")
		for path, body := range map[string]string{"/" + name: "", "/": lone, "/?batch": "[" + lone + "," + lone + "]"} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			err := call(ctx, http.MethodPost, path, body)
			cancel()
			require.Equal(t, isLight, err == nil, "%s %s: %v", path, body, err)
			require.Equal(t, isLight, ran.Swap(0) > 0, "%s %s", path, body)
		}
	}
}
