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
	results, err := s.states.LoadFinalizeBlockResponse(height)
	if txs, held := s.Txs(height); held && err == nil {
		return txs, results
	}
	return nil, nil
}

func (s storedBlocks) Txs(height int64) (txs cmttypes.Txs, held bool) {
	defer func() { _ = recover() }() // CometBFT panics on a damaged block
	if block := s.LoadBlock(height); block != nil {
		return block.Txs, true
	}
	return nil, false
}
