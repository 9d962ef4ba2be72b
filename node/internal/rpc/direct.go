package rpc

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"time"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/internal/admit"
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

var rootURL = &url.URL{Path: "/"}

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
	return &directConn{Conn: conn, listener: l}, nil
}

// directConn is read by one goroutine at a time.
type directConn struct {
	net.Conn
	listener *directListener
	between  bool   // two requests
	early    []byte // of the next request, which came during the last

	request *http.Request // stands for each broadcast
	hungUp  context.CancelFunc
	watcher *time.Timer
	watched chan struct{}
	reply   reply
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

// noteState is for [http.Server.ConnState]. A connection's first request is left to net/http, which times that from the
// connection's start: after ten seconds of plain broadcasts, it would refuse the first request that it got.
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
	return c.Conn.SetWriteDeadline(deadline)
}

func (c *directConn) Read(into []byte) (int, error) {
	if !c.between {
		return c.read(into)
	}
	for c.between = false; ; {
		n, err := c.read(into)
		if err != nil || len(into) != httpBufferBytes {
			return n, err
		}
		if answered, err := c.serve(into[:n]); err != nil {
			return 0, errors.Join(err, c.Close())
		} else if !answered {
			return n, nil
		}
	}
}

// serve writes over the text, if it answers that.
func (c *directConn) serve(text []byte) (answered bool, _ error) {
	s, timeouts := c.listener.server, c.listener.timeouts
	s.underway.Enter()
	defer s.underway.Leave()
	if !c.answer(text) {
		return false, nil
	}
	now := time.Now()
	_, _ = c.Conn.SetWriteDeadline(now.Add(timeouts.WriteTimeout)), c.SetReadDeadline(now.Add(timeouts.ReadTimeout)) // if it is closed, the write says so
	_, err := c.Write(c.reply.appendTo(text[:0], now, s.direct.Load().time))
	return true, err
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
	dispatcher
	time func() time.Time // may be nil
}

// answer makes the reply, if the text is exactly one request, with one plain broadcast.
func (c *directConn) answer(text []byte) (answered bool) {
	s, routes, body := c.listener.server, c.listener.server.direct.Load(), plainPost(text)
	if int64(len(body)) > routes.limits.MaxBodyBytes || !bytes.Contains(body, []byte(`"broadcast_tx_`)) || s.open.Err() != nil {
		return false
	}
	calls := plainCalls(body)
	if len(calls) != 1 || calls[0].Method != "broadcast_tx_sync" && calls[0].Method != "broadcast_tx_async" { // whose answers are short
		return false
	}
	if c.request == nil {
		ctx, cancel := context.WithCancel(fair.WithConn(context.Background(), c.Conn))
		c.request, c.hungUp = (&http.Request{Method: http.MethodPost, URL: rootURL}).WithContext(ctx), cancel
	}
	defer c.watchLater()()
	defer func() { _ = recover() }() // net/http's handlers will meet the same, and say so. A broadcast may be repeated.
	c.reply = c.reply[:0]
	serving.As(serving.Request, func() { s.shares.serve(&c.reply, c.request, routes.limits.MaxBodyBytes, routes.only(calls)) })
	return len(c.reply) > 0
}

// only writes nothing if no shortcut takes the calls.
func (d *directRoutes) only(calls []rpctypes.RPCRequest) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if ctx := r.Context(); visitOf(ctx).work(ctx, light) {
			d.takeShortcut(w, r, calls)
		}
	}
}

// watchLater ends the call's context if it takes long, and its client hangs up.
func (c *directConn) watchLater() (stop func()) {
	if c.watcher == nil {
		c.watched = make(chan struct{}, 1)
		c.watcher = time.AfterFunc(unwatched, c.watch)
	} else {
		c.watcher.Reset(unwatched)
	}
	return c.stopWatching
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

// A reply is the body of one.
type reply []byte

func (*reply) Header() http.Header { return http.Header{} }
func (*reply) WriteHeader(int)     {}

func (r *reply) Write(text []byte) (int, error) {
	*r = append(*r, text...)
	return len(text), nil
}

// appendTo adds the headers that it would get from net/http and the handlers.
func (r *reply) appendTo(text []byte, now time.Time, told func() time.Time) []byte {
	text = append(text, "HTTP/1.1 200 OK\r\nContent-Type: application/json"...)
	if told != nil {
		text = told().UTC().AppendFormat(append(text, "\r\n"+admit.TimeHeader+": "...), time.RFC3339Nano)
	}
	text = strconv.AppendInt(append(text, "\r\nX-Server-Time: "...), now.Unix(), 10)
	text = now.UTC().AppendFormat(append(text, "\r\nDate: "...), http.TimeFormat)
	text = strconv.AppendInt(append(text, "\r\nContent-Length: "...), int64(len(*r)), 10)
	return append(append(text, "\r\n\r\n"...), *r...)
}
