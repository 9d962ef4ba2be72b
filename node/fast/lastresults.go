package fast

import (
	"context"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// lastResults keeps what came of the last block. That is what clients ask for, and to read it back from the disk
// would make a hundred objects for each payment.
type lastResults struct {
	abci.Application
	last atomic.Pointer[blockResults]
}

type blockResults struct {
	height int64
	abci.ResponseFinalizeBlock
}

func (a *lastResults) FinalizeBlock(ctx context.Context, req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.Application.FinalizeBlock(ctx, req)
	if err == nil {
		a.last.Store(&blockResults{req.Height, *res})
	}
	return res, err
}

// routesWithLast answers for the last block from memory.
type routesWithLast struct {
	blockRoutes
	app *lastResults
}

func (r routesWithLast) BlockResults(call *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	if last := r.app.last.Load(); last != nil && last.height == *height {
		return last.asStored()
	}
	return r.blockRoutes.BlockResults(call, height)
}

// asStored gives what the disk would, where whatever is empty comes back as nil. JSON tells the two apart.
func (b *blockResults) asStored() (*coretypes.ResultBlockResults, error) {
	bare, stored := b.ResponseFinalizeBlock, abci.ResponseFinalizeBlock{}
	bare.TxResults = nil
	encoded, err := bare.Marshal()
	if err == nil {
		err = stored.Unmarshal(encoded)
	}
	for _, result := range b.TxResults {
		if result.Data != nil && len(result.Data) == 0 {
			result = new(*result)
			result.Data = nil
		}
		stored.TxResults = append(stored.TxResults, result)
	}
	return &coretypes.ResultBlockResults{
		Height: b.height, TxsResults: stored.TxResults, FinalizeBlockEvents: stored.Events,
		ValidatorUpdates: stored.ValidatorUpdates, ConsensusParamUpdates: stored.ConsensusParamUpdates, AppHash: stored.AppHash,
	}, err
}
