package fast

import (
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/serving"
)

// storedBlocks is what the index reads of CometBFT's stores.
type storedBlocks struct {
	comet.Blocks
	states   comet.StateStore
	executed int64
}

func (s storedBlocks) Executed() int64 { return s.executed }

// Load may fail as a request does, since the index can do without a block.
func (s storedBlocks) Load(height int64) (txs cmttypes.Txs, results *abci.ResponseFinalizeBlock) {
	defer func() { _ = recover() }() // CometBFT panics on a damaged block
	serving.As(serving.Request, func() {
		found, err := s.states.LoadFinalizeBlockResponse(height)
		if block := s.LoadBlock(height); block != nil && err == nil {
			txs, results = block.Txs, found
		}
	})
	return txs, results
}
