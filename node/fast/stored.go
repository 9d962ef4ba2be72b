package fast

import (
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// storedBlocks is what the index reads of CometBFT's stores.
type storedBlocks struct {
	comet.Blocks
	states   comet.StateStore
	executed int64
}

func (s storedBlocks) Executed() int64 { return s.executed }

func (s storedBlocks) Load(height int64) (cmttypes.Txs, *abci.ResponseFinalizeBlock) {
	defer func() { _ = recover() }() // CometBFT panics on a damaged block
	results, err := s.states.LoadFinalizeBlockResponse(height)
	if block := s.LoadBlock(height); block != nil && err == nil {
		return block.Txs, results
	}
	return nil, nil
}
