package fair

import (
	"context"
	"net"
	"runtime"
	"time"
)

// A wait for a core that is over strained shows that the process has more to do than it can. A very long one shows only that it was paused.
const strained, longestStrain = time.Millisecond, 100 * time.Millisecond

// turnstile is one for the process, as Go's queue for cores is. It goes by address, so that many connections buy no more turns than one.
var turnstile = NewTurns(1, time.Minute)

// givingWay is a public client's connection. What is read from it is worked on only after all else that is ready to run.
//
// Go has no priorities. On a node that is short of cores, each step of each vote would otherwise wait behind every
// connection that has something to say. See journal/faults-on-four-cores.md.
type givingWay struct {
	net.Conn
	client Client
	open   context.Context
	hangUp func()
}

func giveWay(socket net.Conn, client Client) net.Conn {
	open, hangUp := context.WithCancel(context.Background())
	return &givingWay{socket, client, open, hangUp}
}

func (c *givingWay) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n == 0 {
		return n, err
	}
	end, closed := turnstile.Await(c.open, c.client)
	if closed != nil {
		return 0, net.ErrClosed
	}
	defer end()
	began := time.Now()
	runtime.Gosched()
	if waited := time.Since(began); waited > strained {
		time.Sleep(min(waited, longestStrain))
	}
	return n, err
}

func (c *givingWay) Close() error {
	c.hangUp()
	return c.Conn.Close()
}
