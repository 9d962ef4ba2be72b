package rpc

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/feed"
)

// subscribeToTxs returns a function that requires the next message to be no error.
func (s site) subscribeToTxs() (hear func()) {
	t := s.t
	socket, response, err := (&websocket.Dialer{NetDialContext: s.dialer(wallet)}).Dial("ws://"+s.address+websocketPath, nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	t.Cleanup(func() { _ = socket.Close() })
	hear = func() {
		var answer rpctypes.RPCResponse
		require.NoError(t, socket.ReadJSON(&answer))
		require.Nil(t, answer.Error)
	}
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":7,"method":"subscribe","params":["tm.event='Tx'"]}`)))
	hear()
	return hear
}

func TestAnEventThatHasBeenSentTakesNoMemory(t *testing.T) {
	s := newSite(t, nil)
	hear := s.subscribeToTxs()
	heapAfter := func(events int) int {
		for range events {
			s.events.Publish(cmttypes.EventTx, cmttypes.EventDataTx{})
			hear()
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		return int(memory.HeapAlloc)
	}
	const events = 20_000
	before := heapAfter(100)
	require.Less(t, (heapAfter(events)-before)/events, 50, "bytes for each event")
}

// A block's events are published faster than they can be encoded, however fast the client reads.
func TestASubscriberHearsEveryTransactionOfAFullBlock(t *testing.T) {
	s := newSite(t, nil)
	hear := s.subscribeToTxs()
	const txs = 1399
	payment := cmttypes.EventDataTx{TxResult: abci.TxResult{Tx: make([]byte, 300)}}
	payment.Result.Log = strings.Repeat("x", 8<<10)
	for range txs {
		s.events.Publish(cmttypes.EventTx, payment)
	}
	for range txs {
		hear()
	}
}

// slowSocket takes a while over each message, and gives up on an event that takes too long.
type slowSocket struct {
	open  context.Context
	takes []time.Duration // the last is for all the rest
	sent  chan rpctypes.RPCResponse
}

func (s *slowSocket) send(pieces ...[]byte) error {
	takes := s.takes[0]
	if len(s.takes) > 1 {
		s.takes = s.takes[1:]
	}
	var answer rpctypes.RPCResponse
	err := errors.Join(json.Unmarshal(slices.Concat(pieces...), &answer), wait.For(s.open, takes))
	if err == nil && takes > eventTimeout && answer.Error == nil {
		err = context.DeadlineExceeded
	} else if err == nil {
		s.sent <- answer
	}
	return err
}

func TestASubscriberThatMissesEventsIsTold(t *testing.T) {
	for name, c := range map[string]struct {
		takes         []time.Duration
		events, heard int
	}{
		"one event waits too long": {[]time.Duration{0, time.Minute, 0}, 3, 1},
		"so does the error":        {[]time.Duration{time.Minute}, 3, 0},
		"it stays far behind":      {[]time.Duration{3 * time.Second}, 1000, 5},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bus := &feed.Feed{}
				defer bus.Unsubscribe("", nil) //nolint:errcheck // it may have ended
				socket := &slowSocket{open: t.Context(), takes: c.takes, sent: make(chan rpctypes.RPCResponse, c.events+1)}
				call := rpctypes.RPCRequest{ID: rpctypes.JSONRPCIntID(7)}
				_, err := subscriptions{config: cmtconfig.DefaultRPCConfig(), feed: bus, send: socket.send}.subscribe(call, "tm.event='Tx'")
				require.NoError(t, err)
				for range c.events {
					bus.Publish(cmttypes.EventTx, cmttypes.EventDataTx{})
				}
				time.Sleep(time.Hour)
				require.NotEmpty(t, socket.sent)
				require.LessOrEqual(t, len(socket.sent), c.heard+1)
				for len(socket.sent) > 1 {
					require.Nil(t, (<-socket.sent).Error)
				}
				require.NotNil(t, (<-socket.sent).Error)
			})
		})
	}
}

// The buffer that config.toml gives is smaller than the block.
func TestAPublicSubscriberLosesNoneOfABlocksEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const txs = 1000
		bus := &feed.Feed{}
		defer bus.Unsubscribe("", nil) //nolint:errcheck // it may have ended
		socket := &slowSocket{open: t.Context(), takes: []time.Duration{time.Second, 0}, sent: make(chan rpctypes.RPCResponse, txs)}
		call := rpctypes.RPCRequest{ID: rpctypes.JSONRPCIntID(7)}
		_, err := subscriptions{config: cmtconfig.DefaultRPCConfig(), feed: bus, send: socket.send, budget: fair.NewBudget(1)}.subscribe(call, "tm.event EXISTS")
		require.NoError(t, err)
		for range txs {
			bus.Publish(cmttypes.EventTx, cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 5}})
		}
		for range txs {
			require.Nil(t, (<-socket.sent).Error)
		}
	})
}

func TestOnAUnixSocketEachWebsocketHasItsOwnSubscriptions(t *testing.T) {
	t.Chdir(t.TempDir()) // since a socket's path must be short
	s := newSite(t, nil, func(server *Server) { server.config.ListenAddress = "unix://rpc" })
	subscribe := func() *websocket.Conn {
		dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return net.Dial("unix", s.address) }}
		socket, response, err := dialer.Dial("ws://node"+websocketPath, nil)
		require.NoError(t, errors.Join(err, response.Body.Close(), socket.SetReadDeadline(time.Now().Add(20*time.Second))))
		t.Cleanup(func() { _ = socket.Close() })
		require.NotContains(t, ask(t, socket, `{"jsonrpc":"2.0","id":7,"method":"subscribe","params":["tm.event='Tx'"]}`), "error")
		return socket
	}
	staying, leaving := subscribe(), subscribe()
	require.NoError(t, leaving.Close())
	require.Eventually(t, func() bool { return s.events.Subscribers() < 2 }, 20*time.Second, time.Millisecond)
	s.events.Publish(cmttypes.EventTx, cmttypes.EventDataTx{})
	_, event, err := staying.ReadMessage()
	require.NoError(t, err)
	require.Contains(t, string(event), "tendermint/event/Tx")
}

func ask(t *testing.T, socket *websocket.Conn, call string) string {
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(call)))
	_, answer, err := socket.ReadMessage()
	require.NoError(t, err)
	return string(answer)
}
