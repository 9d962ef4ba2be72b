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
	turn    sync.Mutex
	queries chan struct{} // holds a token for each query that has its turn, or waits for it
}

// queriesInLine keeps relayers, who ask dozens of things at once, from starving a
// busy account, whose transactions come one at a time and each wait for the whole line.
const queriesInLine = 4

func newIntake(pool mempool.Mempool) *intake {
	return &intake{Mempool: pool, queries: make(chan struct{}, queriesInLine)}
}

// queryTurn has a query wait in line with the transactions, since it needs the same application.
func (in *intake) queryTurn() (done func()) {
	in.queries <- struct{}{}
	in.turn.Lock()
	return func() {
		in.turn.Unlock()
		<-in.queries
	}
}

func (in *intake) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), info mempool.TxInfo) error {
	in.turn.Lock()
	defer in.turn.Unlock()
	return in.Mempool.CheckTx(tx, callback, info)
}
