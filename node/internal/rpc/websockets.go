package rpc

import (
	"context"
	"maps"
	"net/http"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/fair"
)

// websockets are CometBFT's own, but for "subscribe", and but for those of public addresses: see publicSocket.
func (s *Server) websockets(routes Routes) http.HandlerFunc {
	calls := maps.Clone(routes.Stock)
	calls["subscribe"] = rpcserver.NewWSRPCFunc(func(call *rpctypes.Context, query string) (*coretypes.ResultSubscribe, error) {
		if routes.Subscribing != nil {
			defer routes.Subscribing(call.RemoteAddr(), query)()
		}
		return subscriptions{s.config, routes.Events, nil}.subscribe(call, query)
	}, "query")
	own := rpcserver.NewWebsocketManager(calls,
		rpcserver.ReadLimit(s.config.MaxBodyBytes),
		rpcserver.WriteChanCapacity(s.config.WebSocketWriteBufferSize),
		rpcserver.OnDisconnect(func(remote string) {
			_ = routes.Events.UnsubscribeAll(context.Background(), remote) // fails if it never subscribed
		}))
	own.SetLogger(s.log.With("protocol", "websocket"))
	return func(w http.ResponseWriter, r *http.Request) {
		conn := fair.ConnOf(r.Context())
		if conn != nil { // or else it could still bring transactions that a stopping node would not hand on
			defer context.AfterFunc(s.open, func() { _ = conn.Close() })()
		}
		if conn == nil || s.shares.public == nil || !conn.Client().Public() {
			own.WebsocketHandler(w, r)
		} else if socket, err := own.Upgrade(w, r, nil); err == nil { // or else the client has been told why not
			s.servePublic(r.Context(), socket, routes.Events)
		}
	}
}
