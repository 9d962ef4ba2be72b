package fast

import (
	"context"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/failures"
	"example.org/changeover/node/internal/seam"
	"example.org/changeover/node/internal/txindex"
)

// storedBlocks is what the index and the mempool read of CometBFT's stores.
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

func (s storedBlocks) Results(height int64) []*abci.ExecTxResult {
	results, err := s.states.LoadFinalizeBlockResponse(height)
	if err != nil {
		return nil
	}
	return results.TxResults
}

// history is [mempool.History].
type history struct {
	storedBlocks
	host seam.Host
}

func (h history) Ask(ctx context.Context, txs cmttypes.Txs, skipped txindex.Span) map[cmttypes.TxKey]failures.Fate {
	return h.host.AskServers(ctx, txs, skipped)
}
