package node

import (
	"sync"

	"github.com/cometbft/cometbft/mempool"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// blockRoom knows how large a transaction the coming blocks can hold. That falls when the set grows, or governance lowers max_bytes.
// CometBFT looks at the size only as a transaction enters its mempool, and ends every block at the first that does not fit.
type blockRoom struct {
	state func() (comet.State, error) // the last that CometBFT has saved; nil until it is built

	mu     sync.Mutex
	height int64 // of the state that bytes is from
	bytes  int64
}

// check returns an error if a transaction is too large for the second block after a height, which is the last whose set is known then.
func (r *blockRoom) check(tx cmttypes.Tx, height int64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.state != nil && r.height < height {
		if state, err := r.state(); err == nil && !state.IsEmpty() {
			r.height, r.bytes = state.LastBlockHeight, roomAfter(state)
		}
	}
	if r.height == 0 {
		return nil
	}
	return mempool.PreCheckMaxBytes(r.bytes)(tx)
}

// roomAfter is CometBFT's MaxDataBytesNoEvidence for the next set, but that it does not panic if nothing is left.
func roomAfter(state comet.State) int64 {
	block := state.ConsensusParams.Block.MaxBytes
	if block == -1 {
		block = cmttypes.MaxBlockSizeBytes
	}
	return block - cmttypes.MaxOverheadForBlock - cmttypes.MaxHeaderBytes - cmttypes.MaxCommitBytes(state.NextValidators.Size())
}
