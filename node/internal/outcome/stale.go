package outcome

import (
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// DropStale deletes the saved results that the chain's headers contradict. A process that discards results leaves them,
// if it executes those heights again after a rollback. So they are the last that were saved.
func DropStale(db dbm.DB, blocks comet.Blocks, state comet.State) error {
	for height := min(state.LastBlockHeight, blocks.Height()); height >= max(blocks.Base(), 1); height-- {
		var results abci.ResponseFinalizeBlock
		if saved, _ := db.Get(comet.ResultsKey(height)); saved == nil { // or they cannot be read, and so are not served
			continue
		} else if _ = results.Unmarshal(saved); results.AppHash == nil { // an earlier CometBFT saved them
			break
		}
		own := comet.Execution{App: results.AppHash, Results: cmttypes.NewResults(results.TxResults).Hash()}
		if !own.Contradicts(comet.ExecutionAt(height, blocks, state)) {
			break
		}
		if err := db.DeleteSync(comet.ResultsKey(height)); err != nil {
			return err
		}
	}
	return nil
}
