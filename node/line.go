package node

import (
	"context"
	"time"

	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/internal/recent"
	"changeover/node/fair"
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
	// strangers, the peers that the operator has not listed, likewise have one place in the line between them.
	strangers *fair.Turns
}

func newLine() line {
	const never = time.Hour // a turn that is stuck holds the application's lock, and so the next could not begin anyway
	return line{make(chan struct{}, 1), make(chan struct{}, 1), fair.NewTurns(1, never)}
}

func (l line) peer() (done func()) {
	l.all <- struct{}{}
	return func() { <-l.all }
}

func (l line) stranger(at fair.Client) (done func()) {
	endTurn, _ := l.strangers.Await(context.Background(), at) // which cannot end
	leave := l.peer()
	return func() {
		leave()
		endTurn()
	}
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
	line     line
	listed   func(p2p.ID) bool
	admitted *recent.Set[cmttypes.TxKey]
}

// Receive lines a stranger up for each transaction, since one message may have thousands.
func (r linedReactor) Receive(e p2p.Envelope) {
	message, isTxs := e.Message.(*mempoolproto.Txs)
	if !isTxs || len(message.Txs) == 0 || r.isCopy(message) {
		r.Reactor.Receive(e)
		return
	}
	if r.listed(e.Src.ID()) {
		defer r.line.peer()()
		r.Reactor.Receive(e)
		return
	}
	for i := 0; i < len(message.Txs) && (i == 0 || e.Src.IsRunning()); i++ {
		e.Message = &mempoolproto.Txs{Txs: message.Txs[i : i+1]}
		r.receiveFromStranger(e)
	}
}

func (r linedReactor) receiveFromStranger(e p2p.Envelope) {
	defer r.line.stranger(fair.ClientAt(e.Src.RemoteAddr().String()))()
	r.Reactor.Receive(e)
}

// isCopy spares the line most messages: each transaction comes from every peer, and only the first is checked.
func (r linedReactor) isCopy(message *mempoolproto.Txs) bool {
	return len(message.Txs) == 1 && r.admitted.Has(cmttypes.Tx(message.Txs[0]).Key())
}
