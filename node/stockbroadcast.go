package node

import (
	"bytes"
	"errors"
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/fair"
)

var (
	errUnpacking = fmt.Errorf("%w: this node has restarted, and is taking back what its mempool held", ErrCatchingUp)
	errLeaving   = fmt.Errorf("%w: this node is stopping, and has not looked at the transaction", ErrCatchingUp)
	errLeft      = fmt.Errorf("%w: this node began to stop as it took the transaction, which may still take effect; send the same bytes to another node", ErrCatchingUp)
)

// CheckTx takes a client's transaction as a stock node does, even while it is cut off. But it gives no refusal
// that rests on a state that may be old, and no answer at all until it has once caught up.
func (m *stockMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), _ mempool.TxInfo) error {
	return m.CheckTxFrom(fair.Client{}, tx, callback)
}

func (m *stockMempool) CheckTxFrom(from fair.Client, tx cmttypes.Tx, callback func(*abci.ResponseCheckTx)) error {
	return m.checkIn(m.admissionQueue.run(1), from, tx, callback)
}

// checkIn is CheckTx for one of a run.
func (m *stockMempool) checkIn(r *run, from fair.Client, tx cmttypes.Tx, callback func(*abci.ResponseCheckTx)) error {
	if behind := m.behind(); behind != nil && !m.arrived.Load() {
		return behind
	}
	if err := m.screen(tx); err != nil && !m.holds(tx) {
		return m.host.VetSize(from, tx, mempool.ErrPreCheck{Err: err})
	}
	verdict, err := m.judge(r, tx)
	switch {
	case err == nil && verdict.IsOK():
	case (err == nil || errors.As(err, new(mempool.ErrMempoolIsFull))) && m.holds(tx): // CometBFT's cache may forget it, and is asked only if there is room
		return mempool.ErrTxInCache
	case err != nil:
		return m.host.VetSize(from, tx, err)
	case m.admitted.hasCopy(tx):
		return copies.ErrCopied
	case m.behind() != nil || m.host.BlockIsOverdue():
		return fmt.Errorf("%w, or cut off, so this node has not kept the transaction: on its state, which may be old, %s", ErrCatchingUp, verdict.Log)
	default:
		if err := m.host.VetCode(from, tx, verdict); err != nil {
			return err
		}
	}
	if callback != nil {
		callback(verdict)
	}
	return nil
}

// screen turns away what CometBFT would let in, but proposers might never take. It is for clients alone: a peer's may have had its yes.
func (m *stockMempool) screen(tx cmttypes.Tx) error {
	if copies.IsPadded(tx) { // as fast ones would not
		return copies.ErrPadded
	}
	return m.admitted.room.check(tx, m.host.LastBlock().Height)
}

// judge says yes only to what was in the mempool before the node began to leave. So leaving need not wait for a check, which may be stuck.
func (m *stockMempool) judge(r *run, tx cmttypes.Tx) (verdict *abci.ResponseCheckTx, err error) {
	done := r.turn()
	defer func() { done(err == nil && verdict != nil && verdict.IsOK()) }() // there is no verdict if the check has panicked
	if m.leaving.Load() {
		return nil, errLeaving
	}
	// An application in the same process gives its verdict at once.
	err = m.Mempool.CheckTx(tx, func(res *abci.ResponseCheckTx) { verdict = res }, mempool.TxInfo{})
	if err == nil && verdict.IsOK() && m.leaving.Load() {
		return nil, errLeft
	}
	return verdict, err
}

func (m *stockMempool) holds(tx cmttypes.Tx) bool {
	if m.admitted.validAt(tx.Key()) == 0 { // which spares most the search
		return false
	}
	for held := range m.held {
		if bytes.Equal(held, tx) {
			return true
		}
	}
	return false
}
