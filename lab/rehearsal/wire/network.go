// Package wire puts a userland TCP proxy on every connection of a rehearsal, so that processes
// can be cut off, delayed and throttled without root.
//
// A proxy serves one dialler and one target, and so knows both ends' names. Faults name
// processes, and apply at once to every connection of theirs, whichever end dialled it.
package wire

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
)

// Route is the way by which one process dials another.
type Route struct {
	From   string `json:"from"`   // name of the process that dials
	To     string `json:"to"`     // name of the process that listens
	Listen string `json:"listen"` // host:port that From dials; port 0 picks a free one
	Target string `json:"target"` // host:port where To really listens
}

// Network is a set of proxies and the faults in force on them. It is safe for concurrent use.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	changing   sync.Mutex
	conditions atomic.Pointer[conditions]
	publish    func([]*fault)
}

// New returns a network with no routes and no faults.
func New() *Network {
	n := &Network{publish: func([]*fault) {}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.conditions.Store(newConditions(nil))
	return n
}

// Open starts the proxy for a route and returns the address that it listens on.
func (n *Network) Open(route Route) (string, error) {
	return n.listen(route.Listen, route.To, func(ctx context.Context, hangUp func(), dialler net.Conn) {
		if target := n.dial(ctx, dialler, route); target != nil {
			n.carry(ctx, hangUp, route, dialler, target)
		}
	})
}

func (n *Network) listen(address, to string, connect connector) (string, error) {
	listener, err := new(net.ListenConfig).Listen(n.ctx, "tcp", address)
	if err != nil {
		return "", fmt.Errorf("proxy to %s: %w", to, err)
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.running.Go(func() { n.accept(listener, connect) })
	return listener.Addr().String(), nil
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}
