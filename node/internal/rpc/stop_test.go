package rpc

import (
	"context"
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

func TestAStopRefusesTheCallsThatAreWaitingAndGivesNoPartOfAnAnswer(t *testing.T) {
	s, begun := newSite(t, nil), make(chan struct{})
	s.server.Serve(Routes{Events: s.events, Shortcuts: []Shortcut{func(ctx context.Context, calls []rpctypes.RPCRequest) []rpctypes.RPCResponse {
		begun <- struct{}{}
		<-ctx.Done()
		return []rpctypes.RPCResponse{Answer(calls[0], "nothing so far", nil)}
	}}})
	byHTTP, socket := make(chan string, 1), s.socket(wallet)
	go func() { byHTTP <- s.call(wallet, "block") }()
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(askForBlock)))
	<-begun
	<-begun
	s.server.Shutdown(t.Context())

	const refusal = `{"jsonrpc":"2.0","id":1,"error":{"code":-32603,"message":"Internal error","data":"catching up: this node is stopping"}}`
	require.JSONEq(t, refusal, <-byHTTP)
	_, answer, err := socket.ReadMessage()
	require.NoError(t, err)
	require.JSONEq(t, refusal, string(answer))
	_, _, err = socket.ReadMessage()
	require.True(t, websocket.IsCloseError(err, websocket.CloseGoingAway), err)
}
