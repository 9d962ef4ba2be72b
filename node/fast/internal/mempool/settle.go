package mempool

import (
	"slices"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

// outcome is what a block made of an entry.
type outcome struct {
	*entry
	result *abci.ExecTxResult
}

// settle deals with the entries that a block had, in its order and under the lock. Only the state can say which sequences they have used.
//
// One that failed only for its place in the block is as valid as ever, and the next proposer may do better. Ahead of its turn it
// can fail in many ways, since the sequence is looked at last. What fails in its turn goes: so nothing can fail in every honest block.
func (p *Pool) settle(v *view, outcomes []outcome) {
	next := map[string]uint64{} // each signer's sequence, so far in the block
	for _, o := range outcomes {
		for _, c := range o.claims {
			next[c.account] = p.queue.lanes[c.account].base
		}
	}
	for _, o := range outcomes {
		if !o.gone {
			p.queue.advance(o.claims, v.sequences(o.claims))
		}
	}
	for _, o := range outcomes {
		inTurn := !slices.ContainsFunc(o.claims, func(c claim) bool { return c.sequence != next[c.account] })
		if o.spent && (inTurn || o.result.IsOK()) {
			for _, c := range o.claims {
				next[c.account] = c.sequence + 1
			}
		}
		if o.spent || o.result.IsOK() || inTurn && !hadNoGasLeft(o.result) {
			p.queue.remove(o.entry)
		}
	}
}

// ran is true of what got past the ante handler, and so has used its sequence. That leaves events, even if it then fails.
func ran(result *abci.ExecTxResult) bool { return result.IsOK() || len(result.Events) > 0 }

// hadNoGasLeft is true of what came after the block's gas was spent. BaseApp does not so much as read its own limit.
func hadNoGasLeft(result *abci.ExecTxResult) bool {
	return failedWith(result, sdkerrors.ErrOutOfGas) && result.GasWanted == 0 && result.GasUsed == 0
}

func hadWrongSequence(result *abci.ExecTxResult) bool {
	return failedWith(result, sdkerrors.ErrWrongSequence)
}

func failedWith(result *abci.ExecTxResult, err *errorsmod.Error) bool {
	return result.Codespace == err.Codespace() && result.Code == err.ABCICode()
}
