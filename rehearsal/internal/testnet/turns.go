package testnet

import (
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmtnode "github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

// admitting lets one transaction at a time into a mempool. CometBFT's caches, checks and queues in three
// steps, so two of one account, from a peer and from a client, can be queued in the wrong order. The
// next block's recheck then evicts the account's later ones, and the node refuses a client that did no wrong.
var admitting sync.Mutex

func gossipInTurn(node *cmtnode.Node) {
	cmtnode.CustomReactors(map[string]p2p.Reactor{"MEMPOOL": reactorInTurn{node.MempoolReactor()}})(node)
}

type reactorInTurn struct{ p2p.Reactor }

func (r reactorInTurn) Receive(e p2p.Envelope) {
	admitting.Lock()
	defer admitting.Unlock()
	r.Reactor.Receive(e)
}

type mempoolInTurn struct{ mempool.Mempool }

func (m mempoolInTurn) CheckTx(tx cmttypes.Tx, done func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	admitting.Lock()
	defer admitting.Unlock()
	return m.Mempool.CheckTx(tx, done, info)
}
