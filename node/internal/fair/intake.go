package fair

import (
	"errors"
	"slices"
	"sync"
)

// UnmeteredBytes is what any connection may have in memory without taking room. It is less than its goroutine and buffers take.
const UnmeteredBytes = 32 << 10

var errNoRoom = errors.New("there is no room for more of this client's request")

// intake is the room that a connection has taken for a request that is still coming in.
type intake struct {
	mu         sync.Mutex
	room       *Pool // nil while nothing is counted
	weigh      func(read []byte) int
	used, paid int64
	leases     []*Lease
	closed     bool
}

// Length weighs bytes that are kept as they come.
func Length(read []byte) int { return len(read) }

// Meter has what the connection reads from now on take room, by its weight in memory. If there is none, or another client wins it,
// the connection is closed. Call it again once the server has let go of all that was read.
func (c *Conn) Meter(room *Pool, weigh func(read []byte) int) {
	c.intake.mu.Lock()
	defer c.intake.mu.Unlock()
	c.intake.release()
	c.intake.room, c.intake.weigh = room, weigh
}

// PauseMeter says that what has been read is in use, and that the server counts the rest by itself.
func (c *Conn) PauseMeter() {
	c.intake.mu.Lock()
	defer c.intake.mu.Unlock()
	c.intake.room = nil
	for _, lease := range c.intake.leases {
		lease.Serve()
	}
}

// Charge counts so many bytes as if they had been read.
func (c *Conn) Charge(bytes int) {
	c.intake.mu.Lock()
	defer c.intake.mu.Unlock()
	if c.intake.room != nil {
		c.pay(bytes)
	}
}

// Refund says that the server has let go of so many of the bytes that were read or charged.
func (c *Conn) Refund(bytes int) {
	in := &c.intake
	in.mu.Lock()
	defer in.mu.Unlock()
	in.used = max(0, in.used-int64(bytes))
	for i, lease := range slices.Backward(in.leases) {
		if in.used > UnmeteredBytes+in.paid-lease.size {
			return
		}
		lease.Leave()
		in.paid, in.leases = in.paid-lease.size, in.leases[:i]
	}
}

func (c *Conn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	c.intake.mu.Lock()
	defer c.intake.mu.Unlock()
	if c.intake.room != nil && !c.pay(c.intake.weigh(into[:n])) {
		return 0, errNoRoom
	}
	return n, err
}

func (c *Conn) pay(bytes int) (paid bool) {
	in := &c.intake
	if in.used += int64(bytes); in.used <= UnmeteredBytes+in.paid || in.closed {
		return true
	}
	hangUp := func() { _ = c.Conn.Close() }
	more := in.used + in.used/4 - in.paid // so that a large request takes few leases
	lease := in.room.Take(c.client, more, hangUp)
	if lease == nil {
		hangUp()
		return false
	}
	lease.AwaitClient()
	in.paid, in.leases = in.paid+more, append(in.leases, lease)
	return true
}

func (in *intake) release() {
	for _, lease := range in.leases {
		lease.Leave()
	}
	in.used, in.paid, in.leases = 0, 0, nil
}

func (in *intake) close() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.release()
	in.closed = true
}
