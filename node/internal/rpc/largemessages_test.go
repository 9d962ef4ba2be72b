package rpc

import (
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/fair"
)

const callForABlock = `{"jsonrpc":"2.0","id":1,"method":"block"}`

func TestAWebsocketsMessageKeepsItsRoomWhileItIsAnswered(t *testing.T) {
	const room = 1 << 20
	buffers := fair.NewPool(room)
	s := newSite(t, func() string {
		time.Sleep(1100 * time.Millisecond) // as long as a stall
		if buffers.Take(fair.ClientAt(wallet+":1"), room/2, func() {}) != nil {
			return "given away"
		}
		return "kept"
	}, func(server *Server) { server.shares.buffers = buffers })
	require.Contains(t, ask(t, s.socket(wallet), callForABlock+strings.Repeat(" ", 700<<10)), "kept")
}

// runsWithoutATurn sends a call by a private websocket, while every turn is taken.
func runsWithoutATurn(t *testing.T, call string, patience time.Duration) (ran bool) {
	turns, begun := fair.NewTurns(1, time.Hour), make(chan struct{})
	end, err := turns.Await(t.Context(), fair.ClientAt(wallet+":1"))
	require.NoError(t, err)
	socket := newSite(t, func() string { close(begun); return "a block" }, func(server *Server) { server.shares.reads = turns }).socket(wallet)
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(call)))
	select {
	case <-begun:
		ran = true
	case <-time.After(patience):
	}
	end()
	_, answer, err := socket.ReadMessage()
	require.NoError(t, err)
	require.Contains(t, string(answer), "a block")
	return ran
}

func TestAPrivateWebsocketsLargeMessageWaitsForATurn(t *testing.T) {
	require.False(t, runsWithoutATurn(t, callForABlock+strings.Repeat(" ", largeBytes), time.Second))
}

func TestLargeAnswersAreBuiltAFewAtATime(t *testing.T) {
	require.False(t, runsWithoutATurn(t, callForABlock, time.Second), "any number are built at once")
}

func TestALongQueryIsNotParsedToUnsubscribe(t *testing.T) {
	call := `{"jsonrpc":"2.0","id":1,"method":"unsubscribe","params":["a=1` + strings.Repeat(" AND a=1", 1000) + `"]}`
	require.Contains(t, ask(t, newSite(t, nil).socket(wallet), call), "longer than")
}
