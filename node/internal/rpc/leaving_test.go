package rpc

import (
	"context"
	"testing"
	"time"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
)

func TestACallByWebsocketEndsWhenItsClientHasGone(t *testing.T) {
	s, begun := newSite(t, nil), make(chan context.Context)
	s.server.Serve(Routes{Events: s.events, Stock: rpccore.RoutesMap{
		"block": rpcserver.NewRPCFunc(func(call *rpctypes.Context) (*string, error) {
			begun <- call.Context()
			<-t.Context().Done()
			return nil, context.Canceled
		}, ""),
	}})
	socket := s.socket(wallet)
	require.NoError(t, socket.WriteMessage(websocket.TextMessage, []byte(askForBlock)))
	call := <-begun
	require.NoError(t, socket.Close())
	require.Eventually(t, func() bool { return call.Err() != nil }, 3*time.Second, 10*time.Millisecond, "the call goes on")
}
