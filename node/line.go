package node

import (
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
)

// line has transactions enter CometBFT's mempool one at a time, in the order in which they came.
//
// CometBFT checks each under the application's lock and lists it after letting go. So on a busy node two of one
// account change places, the later fails in its block, and all that follow it are refused. See journal/two-kinds-of-node.md.
type line struct {
	// Channels, unlike mutexes, serve those who wait in order.
	all chan struct{}
	// clients wait here first, so that a crowd of them does not hold up a peer, whose votes come behind its transactions.
	clients chan struct{}
}

func newLine() line { return line{make(chan struct{}, 1), make(chan struct{}, 1)} }

func (l line) peer() (done func()) {
	l.all <- struct{}{}
	return func() { <-l.all }
}

// client is for queries too. Otherwise each transaction would wait for all of them at the application's lock.
func (l line) client() (done func()) {
	l.clients <- struct{}{}
	l.all <- struct{}{}
	return func() {
		<-l.all
		<-l.clients
	}
}

// linedReactor is CometBFT's mempool reactor.
type linedReactor struct {
	*mempool.Reactor
	line line
}

func (r linedReactor) Receive(e p2p.Envelope) {
	defer r.line.peer()()
	r.Reactor.Receive(e)
}
