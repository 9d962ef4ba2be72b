package node

import (
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
)

// intake is the one way into the mempool. It mends two ways in which good transactions are lost.
//
// CometBFT checks a transaction under one lock and lists it after letting go, so
// two of one account, arriving from two peers, can change places. If that node
// proposes next, the later one fails in the block for its sequence. Here they
// take turns, which the checks did anyway.
//
// And from a start until its first block, the SDK checks transactions as if at
// genesis, and calls every signature false. Peers send each only once, so nodes
// that return to end a stall would lose its whole backlog. Here it waits.
type intake struct {
	mempool.Mempool
	limits *cmtconfig.MempoolConfig

	turn   sync.Mutex
	opened bool
	// early is what has come before open, within the mempool's own limits.
	early      cmttypes.Txs
	earlySet   txSet
	earlyBytes int64
}

func newIntake(pool mempool.Mempool, limits *cmtconfig.MempoolConfig, saved [][]byte) *intake {
	in := &intake{Mempool: pool, limits: limits, earlySet: txSet{}}
	in.putAside(saved)
	return in
}

func (in *intake) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	return in.Mempool.CheckTx(tx, callback, info)
}

// open checks what has waited, and lets the rest in as it comes.
func (in *intake) open() {
	in.turn.Lock()
	defer in.turn.Unlock()
	for _, tx := range in.early {
		_ = in.Mempool.CheckTx(tx, nil, mempool.TxInfo{}) // many have been saved meanwhile
	}
	in.opened, in.early, in.earlySet = true, nil, nil
}

func (in *intake) putAside(txs [][]byte) {
	for _, tx := range cmttypes.ToTxs(txs) {
		if len(in.early) < in.limits.Size && in.earlyBytes+int64(len(tx)) <= in.limits.MaxTxsBytes && !in.earlySet[tx.Key()] {
			in.early, in.earlySet[tx.Key()] = append(in.early, tx), true
			in.earlyBytes += int64(len(tx))
		}
	}
}

// gossip is CometBFT's mempool reactor, receiving through the intake.
type gossip struct {
	*mempool.Reactor
	in *intake
}

func (g gossip) Receive(e p2p.Envelope) {
	g.in.turn.Lock()
	defer g.in.turn.Unlock()
	if message, ok := e.Message.(*mempoolproto.Txs); ok && !g.in.opened {
		g.in.putAside(message.Txs)
		return
	}
	g.Reactor.Receive(e)
}
