package fair

import (
	"net"
	"runtime"
	"sync"
	"time"
)

// A wait for a core that is over strained shows that the process has more to do than it can. A very long one shows only that it was paused.
const strained, longestStrain = time.Millisecond, 100 * time.Millisecond

// turnstile is one for the process, as Go's queue for cores is.
var turnstile = make(chan struct{}, 1)

// givingWay is a public client's connection. What is read from it is worked on only after all else that is ready to run.
//
// Go has no priorities. On a node that is short of cores, each step of each vote would otherwise wait behind every
// connection that has something to say. With cores to spare this costs a microsecond. See journal/faults-on-four-cores.md.
type givingWay struct {
	net.Conn
	closed chan struct{}
	once   sync.Once
}

func giveWay(socket net.Conn) net.Conn { return &givingWay{Conn: socket, closed: make(chan struct{})} }

func (c *givingWay) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n == 0 {
		return n, err
	}
	select {
	case turnstile <- struct{}{}:
		defer func() { <-turnstile }()
	case <-c.closed:
		return 0, net.ErrClosed
	}
	began := time.Now()
	runtime.Gosched()
	if waited := time.Since(began); waited > strained {
		time.Sleep(min(waited, longestStrain))
	}
	return n, err
}

func (c *givingWay) Close() error {
	c.once.Do(func() { close(c.closed) })
	return c.Conn.Close()
}
