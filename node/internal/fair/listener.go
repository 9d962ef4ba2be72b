package fair

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"sync/atomic"
	"syscall"

	"example.org/changeover/node/internal/congestion"
)

// ofProcess is what all listeners share, as they do the process's open files. It is nil until [LimitConnections].
var ofProcess atomic.Pointer[limit]

type limit struct{ pool, seats *Pool }

func newLimit(connections int64) limit {
	return limit{NewPool(connections), NewPool(seatsOf(connections))}
}

// LimitConnections holds all later listeners together to so many. One of them may use whatever the others do not.
func LimitConnections(inAll int) { ofProcess.Store(new(newLimit(int64(inAll)))) }

// Listen shares so many connections among clients, or any number for 0. Unlike a listener that stops accepting
// when it is full, it always hears a newcomer out, and hangs up on whoever has the least claim to stay.
func Listen(inner net.Listener, connections int) *Listener {
	congestion.Accepting(inner)
	if connections <= 0 {
		connections = math.MaxInt32
	}
	l := &Listener{Listener: inner, limit: newLimit(int64(connections))}
	if all := ofProcess.Load(); all != nil {
		l.limit = newLimit(min(int64(connections), all.pool.capacity))
		l.pool.outer, l.seats.outer = all.pool, all.seats
	}
	return l
}

// A Listener accepts connections of the type [*Conn].
type Listener struct {
	net.Listener
	limit
	shunner Shunner
}

// HangUp closes the listener, and every connection that it has accepted.
func (l *Listener) HangUp() {
	_ = l.Close() // its server may have done so
	l.pool.evictAll()
}

// Accept implements [net.Listener].
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		client := ClientAt(socket.RemoteAddr().String())
		if client.Public() {
			socket = newGivingWay(socket, client)
		}
		hangUp := func() { _ = socket.Close() }
		if lease := l.pool.Take(client, 1, hangUp); lease != nil {
			lease.AwaitClient()
			return &Conn{Conn: socket, Lease: lease, listener: l}, nil
		}
		if hangUp(); client.Public() && Strained() {
			l.shunner.Shun(l.Listener, client)
		}
	}
}

// A Conn is a connection and its lease. The lease awaits the client until the server says otherwise.
type Conn struct {
	net.Conn
	*Lease
	listener *Listener
	intake   intake
	seat     seat
	lasting  bool
}

// Close also ends its leases.
func (c *Conn) Close() error {
	c.intake.close()
	c.Leave()
	return c.Conn.Close()
}

// Socket returns nil if the connection is not one of the system's.
func (c *Conn) Socket() (socket syscall.RawConn) {
	conn := c.Conn
	if public, is := conn.(*givingWay); is {
		conn = public.Conn
	}
	if own, is := conn.(syscall.Conn); is {
		socket, _ = own.SyscallConn() // nil if it has failed
	}
	return socket
}

// Client is who is at the other end.
func (c *Conn) Client() Client { return c.client }

type connKey struct{}

// WithConn is for [net/http.Server.ConnContext], so that a handler can use [ConnOf].
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// ConnOf returns nil for a request that did not come through [Listen].
func ConnOf(request context.Context) *Conn {
	conn, _ := request.Value(connKey{}).(*Conn)
	return conn
}
