package types

import (
	"regexp"

	errorsmod "cosmossdk.io/errors"
	abci "github.com/cometbft/cometbft/abci/types"
)

// sequenceUsed goes in the log, since BaseApp keeps nothing else of an ante handler that fails: not its events, and of its error only the code.
const sequenceUsed = "failed, and used up its sequence"

// marked finds that at the start of the error's text, where no user's words can be. With --trace, BaseApp puts a stack before it.
var marked = regexp.MustCompile(`^(\n(\S+\n\t.*:\d+\n)*)?` + sequenceUsed)

// MarkSequenceUsed keeps an error's code, and has [UsedSequence] know its result.
func MarkSequenceUsed(err error) error { return errorsmod.Wrap(err, sequenceUsed) }

// UsedSequence reports whether a transaction used up its sequence though the ante handler failed it.
// Any other result with no events has changed nothing, and may be that of a repeat, or of a transaction out of its turn.
func UsedSequence(result *abci.ExecTxResult) bool {
	return result.IsErr() && marked.MatchString(result.Log)
}
