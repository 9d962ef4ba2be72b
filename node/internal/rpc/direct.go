package rpc

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/serving"
)

// A wallet sends each payment in a request of its own, and net/http spends more on that than the node does on its signature.
// So while net/http waits for a connection's next request, the connection answers any plain broadcasts by itself.
// Whatever else it reads, net/http gets as it came. See journal/a-call-of-its-own.md.

const (
	// httpBufferBytes is what net/http asks for when it has nothing left over from the last request.
	httpBufferBytes = 4096
	// unwatched is how long a call waits before it is worth a goroutine to see whether its client has gone.
	unwatched = time.Second
)

type directListener struct {
	net.Listener
	server   *Server
	timeouts *http.Server
}

func (l *directListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &directConn{Conn: conn, listener: l, between: true}, nil
}

// directConn is read by one goroutine at a time.
type directConn struct {
	net.Conn
	listener *directListener
	between  bool   // two requests
	early    []byte // of the next request, which came during the last
	// due is when a request that follows broadcasts must be whole. net/http would time its first from the connection's start.
	due time.Time

	// These are for all of its broadcasts, and are made at the first.
	ctx     context.Context
	hungUp  context.CancelFunc
	socket  syscall.RawConn // nil if it has none
	watcher *time.Timer
	watched chan struct{}
	// owed holds a token from when a broadcast is taken until its answer has been written.
	owed     chan struct{}
	answered time.Time // the last
}

// withConn is for [http.Server.ConnContext].
func (s *shares) withConn(ctx context.Context, conn net.Conn) context.Context {
	if direct, ok := conn.(*directConn); ok {
		conn = direct.Conn
	}
	ctx = fair.WithConn(ctx, conn)
	fair.ConnOf(ctx).Meter(s.buffers, weighHead)
	return ctx
}

// noteState is for [http.Server.ConnState].
func noteState(conn net.Conn, state http.ConnState) {
	if direct, ok := conn.(*directConn); ok && state == http.StateIdle {
		direct.between = true
	}
}

// SetWriteDeadline is called once net/http has a request's head, which it may have had in its buffer.
func (c *directConn) SetWriteDeadline(deadline time.Time) error {
	if c.between && !deadline.IsZero() {
		c.between = false
	}
	if !c.due.IsZero() {
		_ = c.SetReadDeadline(c.due) // if it is closed, the next read says so
		c.due = time.Time{}
	}
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *directConn) Read(into []byte) (int, error) {
	if !c.between {
		return c.read(into)
	}
	c.between = false
	n, err := c.read(into)
	if err != nil || len(into) != httpBufferBytes || !c.serve(into[:n]) {
		return n, err
	}
	// net/http may have seen no request yet. It would then wait for this connection at a stop.
	defer context.AfterFunc(c.listener.server.draining, func() { _ = c.Close() })()
	for {
		if n, err = c.readAfterAnswer(into); err != nil || !c.serve(into[:n]) {
			c.due = time.Now().Add(c.listener.timeouts.ReadTimeout)
			_ = c.SetReadDeadline(c.due) // if it is closed, the next read says so
			return n, err
		}
	}
}

// readAfterAnswer returns only once the last broadcast has its answer. Meanwhile it is what sees that the client has gone.
func (c *directConn) readAfterAnswer(into []byte) (int, error) {
	for {
		n, err := c.read(into)
		timedOut := errors.Is(err, os.ErrDeadlineExceeded)
		if err != nil && !timedOut && len(c.owed) > 0 { // a client that has only stopped sending may still want its answer
			time.AfterFunc(unwatched, c.hungUp)
		}
		until := time.Now().Add(c.listener.timeouts.ReadTimeout)
		if !timedOut || len(c.owed) == 0 {
			c.owed <- struct{}{}
			<-c.owed
			until = c.answered.Add(c.listener.timeouts.ReadTimeout)
		}
		if !timedOut || time.Until(until) <= 0 {
			return n, err
		}
		_ = c.SetReadDeadline(until) // it is moved only when it has passed, which spares each request a timer
	}
}

func (c *directConn) read(into []byte) (int, error) {
	if n := copy(into, c.early); n > 0 {
		c.early = nil
		return n, nil
	}
	return c.Conn.Read(into)
}

// directRoutes are what a [directConn] needs of the routes.
type directRoutes struct {
	shortcuts []Shortcut
	time      func() time.Time // may be nil
}

// serve reports whether it has taken the text, which it does if that is exactly one request, with one plain broadcast.
func (c *directConn) serve(text []byte) (taken bool) {
	s, routes, body := c.listener.server, c.listener.server.direct.Load(), plainPost(text)
	if int64(len(body)) > s.config.MaxBodyBytes || !bytes.Contains(body, []byte(`"broadcast_tx_`)) {
		return false
	}
	calls := plainCalls(body)
	if len(calls) != 1 || calls[0].Method != "broadcast_tx_sync" && calls[0].Method != "broadcast_tx_async" { // whose answers are short
		return false
	}
	if s.underway.Enter(); s.open.Err() != nil {
		s.underway.Leave()
		return false
	}
	if c.ctx == nil {
		c.prepare()
	}
	c.owed <- struct{}{}
	conn, shared := c.Conn.(*fair.Conn)
	if shared {
		conn.Serve()
		conn.Meter(s.shares.buffers, weighHead)
	}
	answers := c.ask(routes.shortcuts, calls)
	if len(answers) > 0 {
		Postponed{c}.Answer(answers[0])
	} else if answers == nil {
		c.settle()
	}
	return answers != nil
}

func (c *directConn) prepare() {
	c.ctx, c.hungUp = context.WithCancel(context.WithValue(fair.WithConn(context.Background(), c.Conn), postponedKey{}, c))
	c.owed = make(chan struct{}, 1)
	if conn, shared := c.Conn.(*fair.Conn); shared {
		c.socket = conn.Socket()
	}
}

// settle ends a broadcast.
func (c *directConn) settle() {
	<-c.owed
	c.listener.server.underway.Leave()
}

// ask returns nil if no shortcut takes the calls.
func (c *directConn) ask(shortcuts []Shortcut, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
	c.watchLater()
	defer c.stopWatching()
	defer func() { _ = recover() }() // net/http's handlers will meet the same, and say so. A broadcast may be repeated.
	serving.As(serving.Request, func() {
		for i := 0; i < len(shortcuts) && answers == nil; i++ {
			answers = shortcuts[i](c.ctx, calls)
		}
	})
	return answers
}

// watchLater ends the call's context if it takes long, and its client hangs up.
func (c *directConn) watchLater() {
	if c.watcher == nil {
		c.watched = make(chan struct{}, 1)
		c.watcher = time.AfterFunc(unwatched, c.watch)
	} else {
		c.watcher.Reset(unwatched)
	}
}

func (c *directConn) watch() {
	_ = c.SetReadDeadline(time.Time{}) // if it is closed, the read says so
	c.watched <- struct{}{}
	next := make([]byte, 1)
	n, err := c.Conn.Read(next)
	if c.early = next[:n]; err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.hungUp()
	}
	c.watched <- struct{}{}
}

func (c *directConn) stopWatching() {
	if !c.watcher.Stop() {
		<-c.watched
		_ = c.SetReadDeadline(time.Unix(1, 0))
		<-c.watched
	}
}
