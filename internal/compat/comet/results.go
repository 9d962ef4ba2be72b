package comet

import (
	"fmt"

	"example.org/changeover/internal/compat/internal/private"
)

// LastResultsKey has, in the state's database, a second copy of the last block's results. Only a start reads it.
const LastResultsKey = "lastABCIResponseKey"

// ResultsKey has a block's ResponseFinalizeBlock there, unless results are discarded.
func ResultsKey(height int64) []byte { return fmt.Appendf(nil, "abciResponsesKey:%d", height) }

// ReplaceStore gives an executor that has not begun another store to save to.
func ReplaceStore(executor *BlockExecutor, states StateStore) error {
	store, err := private.Field[StateStore](executor, "store")
	if err == nil {
		*store = states
	}
	return err
}
