package node

import (
	"fmt"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/txindex"
)

// A block can fail a transaction without using its sequence, and a later one run it: a fast node keeps one that a proposer
// had out of its turn, and a client may send any again. A wallet that is told of the failure meanwhile signs again, and pays twice.

// errWaitsAgain begins as the errors do after which a client asks again.
func errWaitsAgain(tx cmttypes.Tx, height int64) error {
	return fmt.Errorf("%w: tx (%X) changed nothing in block %d, waits here for another, and may still take effect%s",
		ErrCatchingUp, tx.Hash(), height, failures.Fingerprint(tx))
}

// errMayHaveRunSince is for a node that may be behind, or has yet to take back what it held before a start.
func errMayHaveRunSince(tx cmttypes.Tx, height int64) error {
	return fmt.Errorf("%w: tx (%X) used no sequence in block %d, and for all that this node knows may still take effect%s",
		ErrCatchingUp, tx.Hash(), height, failures.Fingerprint(tx))
}

// vetOutcome returns an error if the first block that had a transaction is not the last word on it.
func (f *follower) vetOutcome(from fair.Client, tx cmttypes.Tx, outcome *coretypes.ResultBroadcastTxCommit) error {
	switch {
	case !txindex.ChangedNothing(&abci.TxResult{Result: outcome.TxResult}):
		return nil
	case f.mempool.MayRun(tx.Key()):
		return errWaitsAgain(tx, outcome.Height)
	default: // the next block may have run it by now, or this one a copy
		return f.vetCode(from, tx, &abci.ResponseCheckTx{Log: outcome.TxResult.Log})
	}
}
