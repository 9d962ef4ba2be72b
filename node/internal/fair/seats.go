package fair

import (
	"context"
	"sync"
	"time"
)

// seatsOf leaves a sixth of some connections to the calls that are answered at once.
func seatsOf(connections int64) int64 { return connections - (connections+5)/6 }

// A seat is a connection's right to wait for the chain. All its calls that wait share it.
type seat struct {
	mu    sync.Mutex
	calls int
	kept  context.Context
	free  func()
}

// TakeSeat comes before a call waits for a block, which it may do until kept ends. That has ended already if there is no seat, and ends
// later if the seat goes to an address that has fewer. Without seats, those who wait would soon have every connection in a stall.
// A request that keeps no connection of a [Listener] needs none. leave must be called once.
func TakeSeat(request context.Context) (kept context.Context, leave func()) {
	conn := ConnOf(request)
	if conn == nil || conn.lasting {
		return context.Background(), func() {}
	}
	s := &conn.seat
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.calls == 0 {
		s.kept, s.free = conn.listener.seats.Hold(conn.client, 1)
	}
	if s.kept.Err() != nil {
		return s.kept, func() {}
	}
	s.calls++
	return s.kept, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.calls--; s.calls == 0 {
			s.free()
		}
	}
}

// Hold is [Pool.Take] for what can be done without. kept ends when the room goes to another, or at once if there is none.
func (r *Pool) Hold(client Client, size int64) (kept context.Context, leave func()) {
	kept, lose := context.WithCancel(context.Background())
	lease := r.Take(client, size, lose)
	if lease == nil {
		lose()
	}
	return kept, lease.Leave
}

// Crowded reports whether a request's address has seats for half of its listener's connections. The request should then not wait for
// what may never come, such as a transaction that does not exist. So behind a proxy, where all have one address, those cannot take every seat.
func Crowded(request context.Context) bool {
	conn := ConnOf(request)
	return conn != nil && conn.listener.seats.heldBy(conn.client) >= conn.listener.pool.capacity/2
}

// StandAside is for a query that waits for the chain, briefly and with no seat, until [Lease.Serve]. It may be asked again,
// so a listener that is full hangs up on it before it refuses a newcomer.
func (c *Conn) StandAside() {
	c.seat.mu.Lock()
	defer c.seat.mu.Unlock()
	if c.seat.calls == 0 && !c.lasting {
		c.await(&wait{since: time.Now(), aside: true})
	}
}

// Last says that a connection stays open whether or not its calls wait, as a websocket does, and is counted elsewhere. It comes before those calls.
func (c *Conn) Last() { c.lasting = true }
