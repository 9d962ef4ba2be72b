package fair

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// What the public's connections are taken to cost. The clock would not tell, since most of their time is spent waiting.
const (
	callCost = 50 * time.Microsecond // for a read or a write, with its waking
	byteCost = 20 * time.Nanosecond  // to decrypt, decode and collect
)

// Those costs are of a whole core, and a crowded machine may give a thread a tenth of one. So a turn is also followed by
// a rest of some times its own wait for a core. A very long wait shows only that the process was paused.
const restPerWait, longestStrain = 4, 100 * time.Millisecond

// turnstile is one for the process, as Go's queue for cores is. It goes by address, so that many connections buy no more turns than one.
var turnstile = NewTurns(1, time.Minute)

// giveWay holds all the public's work together to the cores that are spare. While that is less than one, it returns only after all else that is ready to run.
//
// Go has no priorities. On a node that is short of cores, each step of each vote would otherwise wait behind every
// connection that has something to say.
func giveWay(ctx context.Context, line *Turns, client Client, cost time.Duration) error {
	if !Strained() {
		return nil
	}
	end, err := line.Await(ctx, client)
	if err != nil {
		return err
	}
	began := time.Now()
	runtime.Gosched()
	if spare := spareCores(); spare < 1 {
		rest := max(time.Duration(float64(cost)/spare), min(restPerWait*time.Since(began), longestStrain))
		time.AfterFunc(min(rest, time.Second), end)
	} else {
		end()
	}
	return nil
}

// givingWay is a public client's connection.
type givingWay struct {
	net.Conn
	client Client
	open   context.Context
	hangUp func()
	// broadcasting is set from a read that looks like a broadcast until the answer.
	broadcasting atomic.Bool

	mu       sync.Mutex
	deadline time.Time // for reading
}

func newGivingWay(socket net.Conn, client Client) net.Conn {
	open, hangUp := context.WithCancel(context.Background())
	return &givingWay{Conn: socket, client: client, open: open, hangUp: hangUp}
}

func (c *givingWay) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n == 0 || !Strained() {
		return n, err
	}
	cost := callCost + time.Duration(n)*byteCost
	if c.broadcasting.Load() || looksLikeABroadcast(into[:n]) {
		if c.broadcasting.Store(true); broadcasts.lend(c.client, cost) {
			return n, err
		}
	}
	began := time.Now()
	if giveWay(c.open, turnstile, c.client, cost) != nil {
		return 0, net.ErrClosed
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.deadline.After(began) { // the client is not to blame for that wait
		c.deadline = c.deadline.Add(time.Since(began))
		_ = c.Conn.SetReadDeadline(c.deadline) // if it is closed, the next read says so
	}
	return n, err
}

func (c *givingWay) Write(text []byte) (int, error) {
	c.broadcasting.Store(false)
	return c.Conn.Write(text)
}

func (c *givingWay) SetReadDeadline(deadline time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.deadline = deadline
	return c.Conn.SetReadDeadline(deadline)
}

func (c *givingWay) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *givingWay) Close() error {
	c.hangUp()
	return c.Conn.Close()
}
