package pool

import (
	"slices"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/types"
)

// outcome is what a block made of a transaction.
type outcome struct {
	tx     []byte
	entry  *entry // nil if it did not wait here
	result *abci.ExecTxResult
}

func (o outcome) waits() bool { return o.entry != nil && !o.entry.gone }

// settle deals with the entries that a block had, under the lock. Only the state can say which sequences they have used.
//
// One that failed only for its place in the block is as valid as ever, and the next proposer may do better. Ahead of its turn it
// can fail in many ways, since the sequence is looked at last. What fails in its turn goes: so nothing can fail in every honest block.
func (p *Pool) settle(v *view, outcomes []outcome) {
	for _, o := range outcomes {
		if o.waits() {
			p.queue.advance(o.entry.claims, v.sequences(o.entry.claims))
		}
		if o.waits() && ran(o.result) {
			p.queue.remove(o.entry)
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
