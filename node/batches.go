package node

import (
	"cmp"
	"context"
	"errors"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/rpc"
)

// longBatch is taken for as long as a batch may be, where max_request_batch_size allows more.
const longBatch = 100

// batches answers the requests that have several broadcasts.
//
// The room that a block makes in a full mempool is gone after a round or two of the clients' line. If each transaction went to the back,
// an account with a thousand waiting would get no more than one with two. See journal/bug-V13-full-mempools.md.
// Nothing is remembered of a request, and no room is kept for one.
type batches struct {
	*stockMempool
	longest int
	// searching keeps those who repeat what the mempool holds to one core.
	searching sync.Mutex
}

func newBatches(m *stockMempool, maxBatch int) *batches {
	return &batches{stockMempool: m, longest: min(cmp.Or(maxBatch, longBatch), longBatch)}
}

// answer is an [rpc.Shortcut].
func (b *batches) answer(ctx context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
	if len(calls) < 2 {
		return nil
	}
	txs := make(cmttypes.Txs, len(calls))
	for i, call := range calls {
		if call.Method != "broadcast_tx_sync" || !rpc.Params(call, "tx", &txs[i]) {
			return nil
		}
	}
	held, run := b.heldAmong(txs), b.admissionQueue.run(b.runFor(len(txs)))
	defer run.end()
	var full error
	for i, tx := range txs {
		var err error
		result := &coretypes.ResultBroadcastTx{Hash: tx.Hash()}
		switch {
		case held[string(tx)]: // which takes no turn, or the room would be gone before a busy account came to what is new
			err = mempool.ErrTxInCache
		case full != nil && !b.admitted.has(tx.Key()): // if a block made room just now, it would get a code for its sequence, which is final
			run.end() // or other clients would wait for the index too
			err = b.host.VetSize(rpc.ClientOf(ctx), tx, full)
		default:
			err = b.checkIn(run, rpc.ClientOf(ctx), tx, func(verdict *abci.ResponseCheckTx) {
				result.Code, result.Codespace, result.Log, result.Data = verdict.Code, verdict.Codespace, verdict.Log, verdict.Data
			})
		}
		if errors.As(err, new(mempool.ErrMempoolIsFull)) {
			full = err
		}
		answers = append(answers, rpc.Answer(calls[i], result, err))
	}
	return answers
}

// runFor grows faster than the batch: one that is as long as a request may be shows only the front of what its wallet has waiting.
func (b *batches) runFor(length int) int { return 1 + length*length/(2*b.longest) }

// heldAmong goes through the mempool once. It finds nothing during another search, or while the node is not to give a yes.
func (b *batches) heldAmong(txs cmttypes.Txs) map[string]bool {
	held := map[string]bool{}
	for _, tx := range txs {
		if b.admitted.has(tx.Key()) {
			held[string(tx)] = false
		}
	}
	if len(held) == 0 || !b.arrived.Load() || !b.searching.TryLock() {
		return nil
	}
	defer b.searching.Unlock()
	for tx := range b.held {
		if _, asked := held[string(tx)]; asked {
			held[string(tx)] = true
		}
	}
	if b.leaving.Load() {
		return nil
	}
	return held
}
