package node

import (
	"context"
	"errors"
	"sync"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"changeover/node/dial"
	"changeover/node/disk"
	pool "changeover/node/fast/mempool"
)

// partingTimeout bounds the care that a node takes of its pool when it stops.
const partingTimeout = time.Second

func (n *node) poolLimits() pool.Limits {
	limits := n.comet.Mempool
	return pool.Limits{Txs: limits.Size, Bytes: int(limits.MaxTxsBytes), TxBytes: limits.MaxTxBytes, BlockBytes: n.config.BlockBytes}
}

// openPool starts the pool on the state that the node has, and connects it.
func (f *follower) openPool() error {
	f.gossip = pool.NewReactor(f.pool, pool.Gossip{
		Interval: min(max(f.comet.Consensus.TimeoutCommit/12, 2*time.Millisecond), 60*time.Millisecond),
		Silent:   !f.comet.Mempool.Broadcast,
		Ready:    func() bool { return f.admitTx() == nil },
		Listed:   dial.Listed(f.comet.P2P),
	})
	f.pool.OpenLog(f.data.Path(disk.PendingTxs))
	state, err := f.env.StateStore.Load()
	if err != nil || state.LastBlockHeight == 0 {
		return err
	}
	return f.pool.Committed(state.LastBlockHeight, state.LastBlockTime, nil, nil)
}

// tendMempool looks after the pool, and gives it back what an earlier process held.
func (f *follower) tendMempool(ctx context.Context) {
	var tending sync.WaitGroup
	defer tending.Wait()
	tending.Go(func() { f.pool.Tend(ctx) })
	f.gossip.KeepLog(ctx, func(err error) { f.log.Error("Cannot write the log of waiting transactions", "err", err) })
}

func (f *follower) handOnMempool() {
	ctx, cancel := context.WithTimeout(context.Background(), partingTimeout)
	defer cancel()
	f.gossip.HandOn(ctx)
}

// asMempool is the pool as CometBFT's RPC uses it.
type asMempool struct {
	*mempool.NopMempool
	pool *pool.Pool
}

func (m asMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), _ mempool.TxInfo) error {
	verdict, err := verdictOf(m.pool.Submit(tx))
	if err == nil && callback != nil {
		callback(verdict)
	}
	return err
}

// verdictOf puts the application's refusal where clients look for it.
func verdictOf(err error) (*abci.ResponseCheckTx, error) {
	var invalid pool.Invalid
	if !errors.As(err, &invalid) {
		return &abci.ResponseCheckTx{}, err
	}
	codespace, code, log := errorsmod.ABCIInfo(invalid.Unwrap(), false)
	return &abci.ResponseCheckTx{Codespace: codespace, Code: code, Log: log}, nil
}

func (m asMempool) ReapMaxTxs(limit int) cmttypes.Txs {
	txs := m.pool.Txs()
	if limit >= 0 {
		txs = txs[:min(limit, len(txs))]
	}
	return cmttypes.ToTxs(txs)
}

func (m asMempool) Size() int {
	count, _ := m.pool.Size()
	return count
}

func (m asMempool) SizeBytes() int64 {
	_, bytes := m.pool.Size()
	return int64(bytes)
}

func (m asMempool) Flush() { m.pool.Flush() }
