package node

import (
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

// keepOrder makes the mempool list transactions in the order in which the
// application accepted them, and returns the mempool to submit to.
//
// CometBFT checks a transaction under one lock and lists it after letting go, so
// two of one account, arriving from two peers, can change places. If that node
// proposes next, the later one fails in the block for its sequence, and so does
// every one after it. The checks take turns anyway, so one more lock costs nothing.
func keepOrder(cmt *cmtnode.Node) mempool.Mempool {
	turn := new(sync.Mutex)
	if gossip, ok := cmt.MempoolReactor().(*mempool.Reactor); ok {
		cmtnode.CustomReactors(map[string]p2p.Reactor{"MEMPOOL": orderedGossip{gossip, turn}})(cmt)
	}
	return orderedMempool{cmt.Mempool(), turn}
}

type orderedGossip struct {
	*mempool.Reactor
	turn *sync.Mutex
}

func (g orderedGossip) Receive(e p2p.Envelope) {
	g.turn.Lock()
	defer g.turn.Unlock()
	g.Reactor.Receive(e)
}

type orderedMempool struct {
	mempool.Mempool
	turn *sync.Mutex
}

func (m orderedMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	m.turn.Lock()
	defer m.turn.Unlock()
	return m.Mempool.CheckTx(tx, callback, info)
}
