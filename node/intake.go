package node

import (
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"
)

// intake is the one way into the mempool.
//
// CometBFT checks a transaction under one lock and lists it after letting go, so
// two of one account, arriving from two peers, can change places. If that node
// proposes next, the later one fails in the block for its sequence. Here they
// take turns, which the checks did anyway.
type intake struct {
	mempool.Mempool
	turn sync.Mutex
}

func (in *intake) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	return in.Mempool.CheckTx(tx, callback, info)
}
