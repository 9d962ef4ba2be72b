package rpc

import (
	"bufio"
	"context"
	"maps"
	"net"
	"net/http"
	"sync/atomic"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/fair"
)

// websockets are CometBFT's own, but for "subscribe". Those of public addresses are held to the public's budget, both their calls and their events.
// Nothing is encoded ahead for them, nor logged: CometBFT logs the whole of an event that it could not send.
func (s *Server) websockets(routes Routes) http.HandlerFunc {
	manager := func(calls rpccore.RoutesMap, queued int, log cmtlog.Logger) *rpcserver.WebsocketManager {
		sockets := rpcserver.NewWebsocketManager(calls,
			rpcserver.ReadLimit(s.config.MaxBodyBytes),
			rpcserver.WriteChanCapacity(queued),
			rpcserver.OnDisconnect(func(remote string) {
				_ = routes.Events.UnsubscribeAll(context.Background(), remote) // fails if it never subscribed
			}))
		sockets.SetLogger(log)
		return sockets
	}
	ownCalls, publicCalls := maps.Clone(routes.Stock), maps.Clone(routes.Stock)
	ownCalls["subscribe"] = rpcserver.NewWSRPCFunc(func(call *rpctypes.Context, query string) (*coretypes.ResultSubscribe, error) {
		if routes.Subscribing != nil {
			defer routes.Subscribing(call.RemoteAddr(), query)()
		}
		return subscriptions{s.config, routes.Events, nil}.subscribe(call, query)
	}, "query")
	publicCalls["subscribe"] = rpcserver.NewWSRPCFunc(func(call *rpctypes.Context, query string) (*coretypes.ResultSubscribe, error) {
		return subscriptions{s.config, routes.Events, s.shares.public}.subscribe(call, query) // the budget is set after the first routes
	}, "query")
	own := manager(ownCalls, s.config.WebSocketWriteBufferSize, s.log.With("protocol", "websocket"))
	public := manager(publicCalls, 1, cmtlog.NewNopLogger())
	return func(w http.ResponseWriter, r *http.Request) {
		conn := fair.ConnOf(r.Context())
		if conn == nil || s.shares.public == nil || !conn.Client().Public() {
			own.WebsocketHandler(w, r)
			return
		}
		socket := &meteredSocket{open: r.Context(), client: conn.Client(), budget: s.shares.public}
		defer socket.endTurn()
		public.WebsocketHandler(metered{w, socket}, r)
	}
}

// metered hands a meteredSocket to whoever takes the connection over.
type metered struct {
	http.ResponseWriter
	socket *meteredSocket
}

func (m metered) Hijack() (_ net.Conn, _ *bufio.ReadWriter, err error) {
	m.socket.Conn, _, err = http.NewResponseController(m.ResponseWriter).Hijack()
	return m.socket, bufio.NewReadWriter(bufio.NewReader(m.socket), bufio.NewWriter(m.socket)), err
}

// A meteredSocket holds a turn from one read to the next, which is when CometBFT works on the calls that it has read.
type meteredSocket struct {
	net.Conn
	open   context.Context
	client fair.Client
	budget *fair.Budget
	turn   atomic.Pointer[func()]
}

func (s *meteredSocket) Read(into []byte) (int, error) {
	s.endTurn()
	size, err := s.Conn.Read(into)
	if err != nil {
		return size, err
	}
	end, err := s.budget.Await(s.open, s.client)
	if err == nil {
		s.turn.Store(&end)
	}
	return size, err
}

func (s *meteredSocket) endTurn() {
	if end := s.turn.Swap(nil); end != nil {
		(*end)()
	}
}
