package api

import (
	"context"

	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cosmos/cosmos-sdk/client/grpc/cmtservice"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"

	"example.org/changeover/internal/compat/comet"
)

// storedBlocks is the RPC as the SDK's service for blocks asks it. That takes the height of /status for the chain's
// length, and denies any block above it. But a block is final once it is stored, whatever its results come to.
type storedBlocks struct {
	rpcclient.Client
	blocks comet.Blocks
}

func (c storedBlocks) Status(ctx context.Context) (*coretypes.ResultStatus, error) {
	status, err := c.Client.Status(ctx)
	if err == nil {
		status.SyncInfo.LatestBlockHeight = c.blocks.Height() // the service reads nothing else of that block
	}
	return status, err
}

// gateBlocks lets the SDK say that a block is beyond the chain's length only if the node knows that.
func (a *API) gateBlocks() {
	unlessStored := func(_ context.Context, height int64) error {
		if now := a.tip.Now(); height > a.env.BlockStore.Height() {
			return now.Reaches(height)
		}
		return nil
	}
	Intercept(a, cometService+"GetBlockByHeight", after[*cmtservice.GetBlockByHeightRequest, *cmtservice.GetBlockByHeightResponse](unlessStored))
	Intercept(a, cometService+"GetValidatorSetByHeight", after[*cmtservice.GetValidatorSetByHeightRequest, *cmtservice.GetValidatorSetByHeightResponse](unlessStored))
	a.gateBlockResults(unlessStored)
	Intercept(a, txService+"GetBlockWithTxs", after[*txtypes.GetBlockWithTxsRequest, *txtypes.GetBlockWithTxsResponse](func(ctx context.Context, height int64) error {
		if a.tip.Last().Height < height && height <= a.env.BlockStore.Height() { // this one goes by the application's height
			return a.hold(ctx, height)
		}
		return unlessStored(ctx, height)
	}))
}

// after is an interceptor that leaves the answer to the SDK, once the request's height has passed a check.
func after[In interface{ GetHeight() int64 }, Out any](check func(context.Context, int64) error) func(context.Context, In, func(context.Context) (Out, error)) (Out, error) {
	return func(ctx context.Context, request In, next func(context.Context) (Out, error)) (none Out, _ error) {
		if err := check(ctx, request.GetHeight()); err != nil {
			return none, err
		}
		return next(ctx)
	}
}
