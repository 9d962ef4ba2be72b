package rpc

import (
	"errors"
	"runtime"
	"testing"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

func TestAnEventThatHasBeenSentTakesNoMemory(t *testing.T) {
	s := newSite(t, nil)
	stock := &rpccore.Environment{EventBus: s.events, Config: *s.server.config, Logger: s.server.log}
	s.server.Serve(Routes{Stock: stock.GetRoutes(), Events: s.events})
	socket, response, err := (&websocket.Dialer{NetDialContext: s.dialer(wallet)}).Dial("ws://"+s.address+websocketPath, nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	defer socket.Close()
	hear := func() {
		var answer rpctypes.RPCResponse
		require.NoError(t, socket.ReadJSON(&answer))
		require.Nil(t, answer.Error)
	}
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":7,"method":"subscribe","params":["tm.event='Tx'"]}`)))
	hear()

	heapAfter := func(events int) int {
		for range events {
			require.NoError(t, s.events.PublishEventTx(cmttypes.EventDataTx{}))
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
