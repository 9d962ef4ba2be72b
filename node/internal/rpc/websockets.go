package rpc

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"sync/atomic"

	cmtlog "github.com/cometbft/cometbft/libs/log"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	"golang.org/x/time/rate"

	"example.org/changeover/node/internal/fair"
)

const (
	// eventBytesPerCore is about how fast CometBFT encodes events, which it does afresh for each subscriber.
	eventBytesPerCore = 5e6
	segmentBytes      = 16 << 10
)

// websockets are CometBFT's own. Those of public addresses are held to the public's budget: their calls directly, and their events
// by how fast they are sent. Nothing is encoded ahead for them, nor logged: CometBFT logs the whole of an event that it could not send.
func (s *Server) websockets(routes Routes) http.HandlerFunc {
	manager := func(queued int, log cmtlog.Logger) *rpcserver.WebsocketManager {
		sockets := rpcserver.NewWebsocketManager(routes.Stock,
			rpcserver.ReadLimit(s.config.MaxBodyBytes),
			rpcserver.WriteChanCapacity(queued),
			rpcserver.OnDisconnect(func(remote string) {
				_ = routes.Events.UnsubscribeAll(context.Background(), remote) // fails if it never subscribed
			}))
		sockets.SetLogger(log)
		return sockets
	}
	own, public := manager(s.config.WebSocketWriteBufferSize, s.log.With("protocol", "websocket")), manager(1, cmtlog.NewNopLogger())
	return func(w http.ResponseWriter, r *http.Request) {
		conn := fair.ConnOf(r.Context())
		if conn == nil || s.shares.public == nil || !conn.Client().Public() {
			own.WebsocketHandler(w, r)
			return
		}
		socket := &meteredSocket{budget: s.shares.public, events: s.shares.publicEvents, client: conn.Client()}
		var end context.CancelFunc
		socket.open, end = context.WithCancel(context.Background())
		defer socket.endTurn()
		defer end()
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
	events *rate.Limiter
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

func (s *meteredSocket) Write(content []byte) (written int, err error) {
	for written < len(content) && err == nil {
		segment, size := content[written:min(len(content), written+segmentBytes)], 0
		if err = s.events.WaitN(s.open, len(segment)); err == nil {
			size, err = s.Conn.Write(segment)
		}
		written += size
	}
	return written, err
}
