package mempool

import (
	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
)

// outcome is what a block made of an entry.
type outcome struct {
	*entry
	result *abci.ExecTxResult
	// wasFirst is set if no other had to come before it in the block.
	wasFirst bool
}

// settle deals with the entries that a block had, under the lock. Only the state can say which sequences they have used.
func (p *Pool) settle(v *view, outcomes []outcome) {
	for _, o := range outcomes {
		if !o.gone {
			p.queue.advance(o.claims, v.sequences(o.claims))
		}
	}
	for _, o := range outcomes {
		if o.spent {
			p.included.Add(o.id)
		}
		if o.spent || !o.isProposersFault(v) {
			o.inBlock = true
			p.queue.remove(o.entry)
		}
	}
}

// isProposersFault reports whether an entry failed only for its place in the block. It is then as valid as ever, and the next
// proposer may do better. What fails when it is first, and is looked at, always goes: so nothing can fail in every honest block.
func (o outcome) isProposersFault(v *view) bool {
	switch {
	case hadNoGasLeft(o.result):
		return true
	case o.result.IsOK() || o.wasFirst:
		return false
	default: // the sequence is looked at last, so a predecessor may be missed before that
		return hadWrongSequence(o.result) || !o.gone && v.recheck(v.branch(), o.entry) == nil
	}
}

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
