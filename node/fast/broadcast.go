package fast

import (
	"context"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtmempool "github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node"
	"example.org/changeover/node/internal/fair"
	mempool "example.org/changeover/node/internal/mempool/pool"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/seam"
)

// Those that begin with ErrCatchingUp tell a client that another node may do better. Only the first two are said of a transaction that was kept.
var (
	errNoBlock = fmt.Errorf("%w, or cut off, or the chain is slow: no block is known to have the transaction yet. "+
		"It is kept here and may still take effect; send the same bytes to another node too", node.ErrCatchingUp)
	errOnlyKept       = fmt.Errorf("%w: it is in no block yet, and may still take effect", cmtmempool.ErrTxInCache)
	errAdrift         = fmt.Errorf("%w, or cut off: its state may be old, so this node cannot judge the transaction, and has not kept it", node.ErrCatchingUp)
	errUnpacking      = fmt.Errorf("%w: this node has restarted, and is taking back what its mempool held", node.ErrCatchingUp)
	errTooManyWaiters = fmt.Errorf("%w, or cut off: too many clients are waiting for an answer, so this node has not kept the transaction", node.ErrCatchingUp)
)

const broadcastMethod = "broadcast_tx_sync"

// request is a broadcast. A hasty client looks for the block by itself, and so would rather have errOnlyKept than wait for a yes.
type request struct {
	tx    cmttypes.Tx
	hasty bool
}

// verdict waits until there is an answer to a broadcast.
type verdict func() (*coretypes.ResultBroadcastTx, error)

// serveBroadcasts replaces broadcast_tx_sync, however it is called.
func (m *fastMempool) serveBroadcasts(_ seam.Host, routes *rpc.Routes) {
	routes.Stock[broadcastMethod] = rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
		return m.broadcast(call.Context(), []request{{tx: tx}}, func() {})[0]()
	}, "tx")
	routes.Shortcuts = append(routes.Shortcuts, limitBroadcasts(m.broadcast))
}

// broadcast does not say yes until a block has run a transaction. It calls beforeWaiting if it has to wait before it returns.
//
// A wallet that is refused signs again. So no code is given for a transaction that has been kept.
func (m *fastMempool) broadcast(ctx context.Context, requests []request, beforeWaiting func()) (verdicts []verdict) {
	asked, patient := time.Now(), true
	for _, r := range requests {
		judged, err := m.judgeTx(ctx, r.tx, asked, patient, beforeWaiting)
		patient = patient && err == nil // one that was turned away may be the predecessor of a later one
		verdicts = append(verdicts, func() (*coretypes.ResultBroadcastTx, error) {
			if err == nil && judged.IsOK() {
				err = m.awaitBlock(ctx, r, asked)
			} else if err = m.vet(rpc.ClientOf(ctx), r.tx, judged, err); errors.Is(err, cmtmempool.ErrTxInCache) {
				judged, err = &abci.ResponseCheckTx{}, nil
			}
			if err != nil {
				return nil, err
			}
			return &coretypes.ResultBroadcastTx{Code: judged.Code, Codespace: judged.Codespace, Log: judged.Log, Hash: r.tx.Hash()}, nil
		})
	}
	return verdicts
}

// vet looks into a refusal, whether that is the application's or the pool's.
func (m *fastMempool) vet(from fair.Client, tx cmttypes.Tx, judged *abci.ResponseCheckTx, refusal error) error {
	if refusal != nil {
		return m.VetSize(from, tx, refusal)
	}
	return m.VetCode(from, tx, judged)
}

// judgeTx keeps a transaction if its verdict is good, and otherwise has shown it to nobody. If patient, it waits for room, and for a missing predecessor.
func (m *fastMempool) judgeTx(ctx context.Context, tx cmttypes.Tx, asked time.Time, patient bool, beforeWaiting func()) (*abci.ResponseCheckTx, error) {
	if err := m.admitClient(); err != nil {
		return nil, err
	}
	if m.Waiters.Full(ctx) {
		return nil, errTooManyWaiters
	}
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if !patient || m.Waiters.Crowded(ctx) {
		giveUp()
	}
	defer m.Waiters.Enter(ctx)()
	verdict, err := verdictOf(m.pool.SubmitInLine(ctx, tx, asked, beforeWaiting))
	switch {
	case errors.Is(err, cmtmempool.ErrTxInCache):
		return &abci.ResponseCheckTx{}, nil
	case err == nil && verdict.IsErr() && (m.BlockIsOverdue() || m.AdmitTx() != nil): // it may have fallen behind while the client waited
		return nil, errAdrift
	}
	return verdict, err
}

func (m *fastMempool) awaitBlock(ctx context.Context, r request, asked time.Time) error {
	if m.config.ShareWait == 0 {
		return nil
	}
	rpc.StepAside(ctx)
	defer m.Waiters.Enter(ctx)()
	deadline, notYet := asked.Add(m.config.ShareWait), errNoBlock
	if r.hasty {
		deadline, notYet = asked, errOnlyKept
	}
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := m.pool.AwaitBlock(waiting, mempool.IDOf(r.tx)); errors.Is(err, mempool.ErrDropped) {
		return err
	} else if err != nil {
		return notYet
	}
	// The client's next call is a search, and the rest of the node learns of a block a moment after the pool.
	for height := m.pool.Height(); m.LastBlock().Height < height && ctx.Err() == nil; {
		wait.Sleep(ctx, time.Millisecond)
	}
	return nil
}
