package pool

import (
	"slices"
	"time"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/copies"
	"example.org/changeover/x/changeover/types"
)

// block is one that was committed, and the state that it left.
type block struct {
	view    *view
	txs     [][]byte
	results []*abci.ExecTxResult
}

func (b *block) bytes() (sum int64) {
	for _, tx := range b.txs {
		sum += int64(len(tx))
	}
	return sum
}

// Committed tells the pool of the application's latest block, before another is executed. At a start, txs and results may be left out.
// Consensus is waiting, so what the block means for each transaction is left to [Pool.settle].
func (p *Pool) Committed(height int64, blockTime time.Time, txs [][]byte, results []*abci.ExecTxResult) error {
	return p.moveOn(height, blockTime, &block{txs: txs, results: results})
}

func (p *Pool) moveOn(height int64, blockTime time.Time, b *block) (err error) {
	if b.view, err = p.ledger.viewAt(height, blockTime); err != nil {
		return err
	}
	p.settle()
	p.settling.Lock()
	defer p.settling.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.view.Store(b.view)
	p.unsettled = b
	p.unsettledBytes.Store(b.bytes())
	wait.Ring(p.committed)
	return nil
}

// settle takes what the last block ran out of the pool, unless that has been done.
func (p *Pool) settle() {
	p.settling.Lock()
	defer p.settling.Unlock()
	b := p.unsettled
	if p.unsettled = nil; b == nil {
		return
	}
	ids, outcomes := make([]ID, len(b.txs)), make([]outcome, len(b.txs))
	for i, tx := range b.txs {
		if ids[i] = IDOf(tx); ran(b.results[i]) {
			p.included.Add(ids[i])
			p.seals.Add(copies.SealsOf(tx)[0])
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, id := range ids {
		if outcomes[i] = (outcome{b.txs[i], p.queue.byID[id], b.results[i]}); outcomes[i].entry == nil && len(p.queue.byID)+len(p.early) > 0 {
			p.unmet = append(p.unmet, b.txs[i])
		}
	}
	p.settleEntries(b.view, outcomes)
	p.unsettledBytes.Store(0)
	p.notified = false
	p.notify()
}

// outcome is what a block made of a transaction.
type outcome struct {
	tx     []byte
	entry  *entry // nil if it did not wait here
	result *abci.ExecTxResult
}

func (o outcome) waits() bool { return o.entry != nil && !o.entry.gone }

// settleEntries deals with those that a block had, under the lock. Of one that did not run, only the state can say whether its sequence is used.
//
// One that failed only for its place in the block is as valid as ever, and the next proposer may do better. Ahead of its turn it
// can fail in many ways, since the sequence is looked at last. What fails in its turn goes: so nothing can fail in every honest block.
func (p *Pool) settleEntries(v *view, outcomes []outcome) {
	for _, o := range outcomes {
		if o.waits() && ran(o.result) {
			p.queue.spend(o.entry)
		}
	}
	for _, o := range outcomes {
		if o.waits() {
			p.queue.advance(o.entry.claims, v.sequences(o.entry.claims))
		}
	}
	firstFailure := slices.IndexFunc(outcomes, outcome.waits)
	if firstFailure < 0 {
		return
	}
	earlier := map[string]uint64{} // the sequences, at this place in the block, of those who sign something later
	isOutOfTurn := func(c claim) bool {
		if sequence, known := earlier[c.account]; known {
			return c.sequence != sequence
		}
		return c.sequence != v.sequence(c.account)
	}
	for _, o := range slices.Backward(outcomes[firstFailure:]) {
		if ran(o.result) {
			for _, c := range p.claimsOf(o) {
				earlier[c.account] = c.sequence
			}
		} else if o.waits() && !hadNoGasLeft(o.result) && !slices.ContainsFunc(o.entry.claims, isOutOfTurn) {
			p.queue.remove(o.entry)
		}
	}
}

func (p *Pool) claimsOf(o outcome) []claim {
	if o.entry != nil {
		return o.entry.claims
	}
	return p.ledger.claimsIn(o.tx)
}

// ran is true of what has used its sequence. To get past the ante handler leaves events, even if it then fails.
func ran(result *abci.ExecTxResult) bool {
	return result.IsOK() || len(result.Events) > 0 || types.UsedSequence(result)
}

// hadNoGasLeft is true of what came after the block's gas was spent. BaseApp does not so much as read its own limit.
func hadNoGasLeft(result *abci.ExecTxResult) bool {
	return failedWith(result, sdkerrors.ErrOutOfGas) && result.GasWanted == 0 && result.GasUsed == 0
}

func failedWith(result *abci.ExecTxResult, err *errorsmod.Error) bool {
	return result.Codespace == err.Codespace() && result.Code == err.ABCICode()
}
