package comet

import "bytes"

// An Execution names a block, and what came of it, by their hashes. One that is not known is empty.
type Execution struct{ Block, App, Results []byte }

// ExecutionAt is what CometBFT's stores show of a height.
func ExecutionAt(height int64, blocks Blocks, state State) Execution {
	if height == state.LastBlockHeight {
		return Execution{state.LastBlockID.Hash, state.AppHash, state.LastResultsHash}
	}
	if next := blocks.LoadBlockMeta(height + 1); next != nil && height < state.LastBlockHeight {
		return Execution{next.Header.LastBlockID.Hash, next.Header.AppHash, next.Header.LastResultsHash}
	}
	if meta := blocks.LoadBlockMeta(height); meta != nil {
		return Execution{Block: meta.BlockID.Hash}
	}
	return Execution{}
}

// Contradicts reports whether the two differ in a hash that both have.
func (e Execution) Contradicts(other Execution) bool {
	differ := func(a, b []byte) bool { return len(a) > 0 && len(b) > 0 && !bytes.Equal(a, b) }
	return differ(e.Block, other.Block) || differ(e.App, other.App) || differ(e.Results, other.Results)
}
