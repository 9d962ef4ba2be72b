package fair

import (
	"context"
	"net"
	"runtime"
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
}

func newGivingWay(socket net.Conn, client Client) net.Conn {
	open, hangUp := context.WithCancel(context.Background())
	return &givingWay{socket, client, open, hangUp}
}

func (c *givingWay) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 && giveWay(c.open, turnstile, c.client, callCost+time.Duration(n)*byteCost) != nil {
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *givingWay) Close() error {
	c.hangUp()
	return c.Conn.Close()
}
