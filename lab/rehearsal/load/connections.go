package load

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/internal/jsonrpc"
)

const (
	// connectionsPerCrowd is within the 900 that a stock node takes.
	connectionsPerCrowd = 512
	// fewConnections are allowed to any node, however many the others hold.
	fewConnections = 16
	// idleTimeout is well below the 10 s after which a node drops an idle connection, so that a request never races with that.
	idleTimeout = 5 * time.Second
)

var (
	allConnections atomic.Int64
	// mostConnections leaves a quarter of the process's descriptors to the fixed wallets and the block reader.
	mostConnections = sync.OnceValue(func() int64 {
		limit := syscall.Rlimit{Cur: 1024}
		_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // if it fails, the usual limit stands
		return int64(min(limit.Cur, 1<<20) / 4 * 3)
	})
)

// connections carry broadcasts to one node. Each has a goroutine, and one request at a time.
// When there may be no more of them, requests wait in order, so that an account's later payments cannot shut out an earlier one.
type connections struct {
	ctx     context.Context
	address string
	most    int

	mu      sync.Mutex
	count   int
	idle    []*connection // the longest idle first
	waiting []request
}

// A request is told whether it had to wait for a connection.
type request func(over *connection, waited bool)

type connection struct {
	of        *connections
	conn      *jsonrpc.Conn // nil until it is needed
	next      chan request  // is closed to end it
	idleSince time.Time
}

func newConnections(ctx context.Context, address string, most int) *connections {
	cs := &connections{ctx: ctx, address: address, most: most}
	go func() {
		for wait.Sleep(ctx, time.Second) {
			cs.closeIdle(idleTimeout)
		}
		cs.closeIdle(0)
	}()
	return cs
}

// submit never waits. The request is always run, if only to fail.
func (cs *connections) submit(r request) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch last := len(cs.idle) - 1; {
	case last >= 0:
		cs.idle[last].next <- r
		cs.idle = cs.idle[:last]
	case cs.count < fewConnections || cs.count < cs.most && allConnections.Load() < mostConnections():
		cs.count++
		allConnections.Add(1)
		go (&connection{of: cs, next: make(chan request, 1)}).serve(r)
	default:
		cs.waiting = append(cs.waiting, r)
	}
}

// turnAway runs the requests that wait, without a connection. It is for when they can only fail.
func (cs *connections) turnAway() {
	cs.mu.Lock()
	waiting := cs.waiting
	cs.waiting = nil
	cs.mu.Unlock()
	for _, r := range waiting {
		r(nil, true)
	}
}

func (cs *connections) closeIdle(longerThan time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.idle = slices.DeleteFunc(cs.idle, func(c *connection) bool {
		expired := time.Since(c.idleSince) >= longerThan
		if expired {
			cs.dismiss(c)
		}
		return expired
	})
}

func (cs *connections) dismiss(c *connection) {
	close(c.next)
	cs.count--
	allConnections.Add(-1)
}

// release returns the request that has waited longest. If there is none, the connection must wait for its next.
func (cs *connections) release(c *connection) (r request) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	switch {
	case len(cs.waiting) > 0:
		r, cs.waiting[0] = cs.waiting[0], nil
		cs.waiting = cs.waiting[1:]
	case cs.ctx.Err() != nil:
		cs.dismiss(c)
	default:
		c.idleSince, cs.idle = time.Now(), append(cs.idle, c)
	}
	return r
}

func (c *connection) serve(first request) {
	for r := first; r != nil; r = <-c.next {
		for waited := false; r != nil; r, waited = c.of.release(c), true {
			r(c, waited)
		}
	}
	if c.conn != nil {
		c.conn.Close()
	}
}

// broadcast is [jsonrpc.Conn.Broadcast], and dials if it must.
func (c *connection) broadcast(deadline time.Time, hasty bool, txs [][]byte) (answer []byte, err error) {
	if c.conn == nil {
		if c.conn, err = jsonrpc.Dial(c.of.ctx, c.of.address); err != nil {
			return nil, err
		}
	}
	if answer, err = c.conn.Broadcast(deadline, hasty, txs...); c.conn.Spent() {
		c.conn.Close()
		c.conn = nil
	}
	if err != nil {
		c.of.closeIdle(0) // if the node has hung up on one, it has probably done so on all
	}
	return answer, err
}
