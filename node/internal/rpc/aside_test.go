package rpc

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

const syncBroadcast = "broadcast_tx_sync"

// A stalledSite takes broadcasts, and answers none until its block comes.
type stalledSite struct {
	site
	taken chan string
	block chan struct{}
}

func newStalledSite(t *testing.T, prepare ...func(*Server)) stalledSite {
	s := stalledSite{newSite(t, nil, prepare...), make(chan string, 100), make(chan struct{})}
	s.server.Serve(Routes{Events: s.events, Stock: rpccore.RoutesMap{
		"health": rpcserver.NewRPCFunc(func(*rpctypes.Context) (*string, error) { return new("well"), nil }, ""),
		syncBroadcast: rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx string) (*string, error) {
			s.taken <- tx
			StepAside(call.Context())
			select {
			case <-s.block:
				return &tx, nil
			case <-call.Context().Done():
				return nil, call.Context().Err()
			}
		}, "tx"),
	}})
	return s
}

func broadcastOf(i int) string {
	return request(fmt.Sprint(i), syncBroadcast, fmt.Sprintf(`["%d"]`, i))
}

const askForHealth = `{"jsonrpc":"2.0","id":99,"method":"health"}`

func (s stalledSite) requireTaken(from, to int) {
	for i := from; i < to; i++ {
		select {
		case tx := <-s.taken:
			require.Equal(s.t, fmt.Sprint(i), tx)
		case <-time.After(20 * time.Second):
			require.FailNow(s.t, "a broadcast waits behind another", i)
		}
	}
}

func (s stalledSite) broadcast(socket *websocket.Conn, from, to int) {
	for i := from; i < to; i++ {
		require.NoError(s.t, socket.WriteMessage(websocket.TextMessage, []byte(broadcastOf(i))))
	}
}

func (s stalledSite) next(socket *websocket.Conn) string {
	_, answer, err := socket.ReadMessage()
	require.NoError(s.t, err)
	return string(answer)
}

func TestAWebsocketGoesOnInOrderWhileItsBroadcastsWait(t *testing.T) {
	for _, from := range []string{wallet, stranger} {
		s := newStalledSite(t, func(server *Server) { server.LimitPublic(0.5) })
		socket := s.socket(from)
		s.broadcast(socket, 0, 20)
		s.requireTaken(0, 20)
		require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(askForHealth)))
		require.Contains(t, s.next(socket), "well")
		close(s.block)
		for range 20 {
			require.Contains(t, s.next(socket), `"result"`)
		}
	}
}

func TestBroadcastsThatWaitShareABoundedRoom(t *testing.T) {
	s := newStalledSite(t, func(server *Server) { server.shares.aside = fair.NewPool(4*goroutineBytes + goroutineBytes/2) })
	greedy := s.socket(stranger)
	s.broadcast(greedy, 0, 20)
	s.requireTaken(0, 5) // the last of which holds up the socket
	require.Never(t, func() bool { return len(s.taken) > 0 }, 200*time.Millisecond, 10*time.Millisecond)

	s.broadcast(s.socket(wallet), 20, 23)
	s.requireTaken(20, 23)
	require.Contains(t, s.next(greedy), `"error"`)
	close(s.block)
	s.requireTaken(5, 20)
}

func TestTheBroadcastsOfAMixedBatchWaitTogether(t *testing.T) {
	for _, count := range []int{2, 5} {
		s := newStalledSite(t)
		var calls, want []string
		for i := range count {
			calls, want = append(calls, broadcastOf(i), askForHealth), append(want, fmt.Sprint(i), "well")
		}
		answer, answered := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(answered)
			s.server.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader("["+strings.Join(calls, ",")+"]")))
		}()
		s.requireTaken(0, count)
		close(s.block)
		<-answered
		var answers []struct{ Result string }
		require.NoError(t, json.Unmarshal(answer.Body.Bytes(), &answers))
		require.Len(t, answers, len(want))
		for i, answer := range answers {
			require.Equal(t, want[i], answer.Result)
		}
	}
}
