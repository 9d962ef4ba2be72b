package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/feed"
)

const wallet, stranger = "127.0.0.1", "127.1.0.1"

// A site is a server with room for ten connections and four websockets.
type site struct {
	t       *testing.T
	server  *Server
	events  *feed.Feed
	address string
}

func newSite(t *testing.T, costly func() string, prepare ...func(*Server)) site {
	probe, err := net.Listen("tcp", stranger+":0")
	if err != nil {
		t.Skip("this system's loopback has only one address")
	}
	require.NoError(t, probe.Close())
	route := func(answer func() string) *rpcserver.RPCFunc {
		return rpcserver.NewRPCFunc(func(*rpctypes.Context) (*string, error) { return new(answer()), nil }, "")
	}
	config := cmtconfig.DefaultRPCConfig()
	config.ListenAddress, config.MaxOpenConnections, config.MaxSubscriptionClients = "tcp://127.0.0.1:0", 10, 4
	if costly != nil {
		config.MaxOpenConnections = 0
	}
	events := &feed.Feed{}
	routes := Routes{Stock: rpccore.RoutesMap{"health": route(func() string { return "well" }), "block": route(costly)}, Events: events}
	server := NewServer(config, routes, cmtlog.NewNopLogger())
	for _, step := range prepare {
		step(server)
	}
	require.NoError(t, server.Listen())
	t.Cleanup(server.Close)
	return site{t, server, events, server.listeners[0].Addr().String()}
}

func (s site) dialer(from string) func(context.Context, string, string) (net.Conn, error) {
	return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).DialContext
}

// say sends some text, and leaves the connection open.
func (s site) say(from, text string) net.Conn {
	conn, err := s.dialer(from)(s.t.Context(), "tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, text) // the server may have hung up
	return conn
}

func (s site) call(from, method string) string {
	client := http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{DialContext: s.dialer(from), DisableKeepAlives: true}}
	response, err := client.Post("http://"+s.address, "", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"`+method+`"}`))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	answer, _ := io.ReadAll(response.Body)
	return string(answer)
}

func TestRequestsThatNeverEndKeepNobodyOut(t *testing.T) {
	s := newSite(t, nil)
	for range 30 {
		s.say(stranger, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 100\r\n\r\n{")
	}
	require.Contains(t, s.call(wallet, "health"), "well")
}

func TestWebsocketsAreSharedAmongAddresses(t *testing.T) {
	s := newSite(t, nil)
	open := func(from string) (opened int) {
		for range 6 {
			socket, response, err := (&websocket.Dialer{NetDialContext: s.dialer(from)}).Dial("ws://"+s.address+websocketPath, nil)
			require.NotNil(t, response, err)
			_ = response.Body.Close()
			if err == nil {
				opened++
				t.Cleanup(func() { _ = socket.Close() })
			}
		}
		return opened
	}
	require.Equal(t, 4, open(stranger))
	require.Equal(t, 2, open(wallet))
}

func TestACrowdOfCostlyCallsRunsAFewAtATimeAndAnotherClientGoesFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	const crowd = 400
	var begun atomic.Int64
	s := newSite(t, func() string {
		begun.Add(1)
		time.Sleep(20 * time.Millisecond)
		return "a block"
	})
	for range crowd {
		s.say(stranger, "GET /block HTTP/1.1\r\nHost: node\r\n\r\n")
	}
	require.Contains(t, s.call(wallet, "block"), "a block")
	require.Less(t, begun.Load(), int64(crowd/2))
}

func TestAnswersThatNobodyReadsAreDroppedToMakeRoom(t *testing.T) {
	const answerBytes = 16 << 20
	s := newSite(t, func() string { return strings.Repeat("x", answerBytes) },
		func(server *Server) { server.shares.buffers = fair.NewPool(5 * answerBytes / 2) })
	var unread []net.Conn
	for range 2 {
		conn := s.say(stranger, "GET /block HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
		_, err := conn.Read(make([]byte, 1)) // so the answer is on its way
		require.NoError(t, err)
		unread = append(unread, conn)
	}
	require.Greater(t, len(s.call(wallet, "block")), answerBytes)
	first, _ := io.Copy(io.Discard, unread[0])
	second, _ := io.Copy(io.Discard, unread[1])
	require.Less(t, min(first, second), int64(answerBytes))
}

func TestABatchIsAnsweredOnlyAsFastAsItIsRead(t *testing.T) {
	const size = 10
	var begun atomic.Int64
	s := newSite(t, func() string {
		begun.Add(1)
		return strings.Repeat("x", 8<<20) // more than a socket holds
	})
	batch := "[" + strings.Repeat(`{"jsonrpc":"2.0","id":1,"method":"block"},`, size-1) + `{"jsonrpc":"2.0","method":"block"}]`
	response, err := http.Post("http://"+s.address, "", strings.NewReader(batch))
	require.NoError(t, err)
	defer response.Body.Close()
	require.Less(t, begun.Load(), int64(size/2))
	var answers []rpctypes.RPCResponse
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answers))
	require.Len(t, answers, size-1, "the last asked for no answer")
}

func TestThePublicWorksOneCallAtATimeOverWebsocketsToo(t *testing.T) {
	var running, most atomic.Int64
	s := newSite(t, func() string {
		most.Store(max(most.Load(), running.Add(1)))
		defer running.Add(-1)
		time.Sleep(10 * time.Millisecond)
		return "a block"
	}, func(server *Server) { server.LimitPublic(0.5) })
	var all sync.WaitGroup
	for range 4 {
		socket, response, err := (&websocket.Dialer{NetDialContext: s.dialer(stranger)}).Dial("ws://"+s.address+websocketPath, nil)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		all.Go(func() { assert.Contains(t, s.call(stranger, "block"), "a block") })
		all.Go(func() {
			defer socket.Close()
			assert.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":1,"method":"block"}`)))
			_, answer, _ := socket.ReadMessage()
			assert.Contains(t, string(answer), "a block")
		})
	}
	all.Wait()
	require.EqualValues(t, 1, most.Load())
}

func TestAPublicSubscriberGetsItsEventsOnlyAsTheBudgetAllows(t *testing.T) {
	s := newSite(t, nil, func(server *Server) { server.LimitPublic(0.5) })
	socket, response, err := (&websocket.Dialer{NetDialContext: s.dialer(stranger)}).Dial("ws://"+s.address+websocketPath, nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	defer socket.Close()
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":7,"method":"subscribe","params":["tm.event='Tx'"]}`)))
	heard := make(chan rpctypes.RPCResponse, 2)
	go func() {
		for answer := (rpctypes.RPCResponse{}); socket.ReadJSON(&answer) == nil; answer = (rpctypes.RPCResponse{}) {
			heard <- answer
		}
	}()
	require.Nil(t, (<-heard).Error)

	end, err := s.server.shares.public.Await(t.Context(), fair.Client{})
	require.NoError(t, err)
	s.events.Publish(cmttypes.EventTx, cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 42, Tx: []byte("paid")}})
	require.Never(t, func() bool { return len(heard) > 0 }, 100*time.Millisecond, 10*time.Millisecond)
	end()
	event := <-heard
	require.Equal(t, rpctypes.JSONRPCIntID(7), event.ID)
	require.Contains(t, string(event.Result), `"height":"42"`)
}

func TestQueriesThatWaitForTheChainKeepNobodyOut(t *testing.T) {
	s, waiting := newSite(t, nil), make(chan struct{}, 10)
	s.server.Serve(Routes{Stock: rpccore.RoutesMap{
		"health": rpcserver.NewRPCFunc(func(*rpctypes.Context) (*string, error) { return new("well"), nil }, ""),
		"block": rpcserver.NewRPCFunc(func(call *rpctypes.Context) (*string, error) {
			Aside(call.Context(), func() { waiting <- struct{}{}; <-call.Context().Done() })
			return new(""), nil
		}, ""),
	}})
	for _, last := range "0123456789" {
		s.say("127.3.0.1"+string(last), "GET /block HTTP/1.1\r\nHost: node\r\n\r\n")
		<-waiting
	}
	require.Contains(t, s.call(stranger, "health"), "well")
}
