package testnet

import (
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

// turns lets one transaction at a time into a mempool. CometBFT's caches, checks and queues in three
// steps, so two of one account, from a peer and from a client, can be queued in the wrong order. The
// next block's recheck then evicts the account's later ones, and the node refuses a client that did no wrong.
type turns struct {
	p2p.Reactor
	mu sync.Mutex
}

func takeTurns(node *cmtnode.Node) {
	cmtnode.CustomReactors(map[string]p2p.Reactor{"MEMPOOL": &turns{Reactor: node.MempoolReactor()}})(node)
}

func (t *turns) Receive(e p2p.Envelope) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.Reactor.Receive(e)
}

// mempoolInTurn is the RPC's way in.
type mempoolInTurn struct {
	mempool.Mempool
	turns *turns
}

func (m mempoolInTurn) CheckTx(tx cmttypes.Tx, done func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	m.turns.mu.Lock()
	defer m.turns.mu.Unlock()
	return m.Mempool.CheckTx(tx, done, info)
}
