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

	"changeover/internal/wait"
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
	})
	if err := f.pool.OpenLog(f.data.Path(disk.PendingTxs)); err != nil {
		f.log.Error("Cannot open the log of accepted transactions", "err", err)
	}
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
	for f.admitTx() != nil {
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return
		}
	}
	f.pool.Restore()
	for failing := false; wait.Sleep(ctx, time.Second); {
		err := f.pool.TendLog()
		if err != nil && !failing {
			f.log.Error("Cannot write the log of accepted transactions", "err", err)
		}
		failing = err != nil
	}
}

func (f *follower) handOnMempool() {
	ctx, cancel := context.WithTimeout(context.Background(), partingTimeout)
	defer cancel()
	f.gossip.HandOn(ctx)
}

// saveMempool keeps the whole pool for the next start: a node that is cut off may
// be the only one left to hold what a peer accepted. It does not wait long, since a
// goroutine that met damaged data may hold the pool's lock.
func (n *node) saveMempool() {
	f := n.following.Load()
	if f == nil {
		return
	}
	saved := make(chan error, 1)
	go func() { saved <- f.pool.LogAll() }()
	select {
	case err := <-saved:
		if err != nil {
			n.log.Error("Cannot save the mempool", "err", err)
		}
	case <-time.After(partingTimeout):
		n.log.Error("Cannot save the mempool: it is locked")
	}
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
