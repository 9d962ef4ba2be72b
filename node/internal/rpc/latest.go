package rpc

import (
	"fmt"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"

	"example.org/changeover/node/internal/tip"
)

// CometBFT's handlers take the height of an empty block store, which is 0, for the latest, and answer with null.
var errNoBlock = fmt.Errorf("%w: this node has no block yet", tip.ErrCatchingUp)

// A BlockHandler answers about the block at a height, or the latest if that is nil.
type BlockHandler[R any] = func(_ *rpctypes.Context, height *int64) (*R, error)

// OnceStored refuses to name the latest block until the node has one.
func OnceStored[R any](env *rpccore.Environment, handle BlockHandler[R]) BlockHandler[R] {
	return func(call *rpctypes.Context, height *int64) (*R, error) {
		if height == nil && env.BlockStore.Height() == 0 {
			return nil, errNoBlock
		}
		return handle(call, height)
	}
}

// BlockRoute is the route of such a handler.
func BlockRoute[R any](env *rpccore.Environment, handle BlockHandler[R]) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(OnceStored(env, handle), "height", rpcserver.Cacheable("height"))
}

// BlockchainRoute is /blockchain, which lists nothing beyond the latest block.
func BlockchainRoute(env *rpccore.Environment, handle func(_ *rpctypes.Context, lowest, highest int64) (*coretypes.ResultBlockchainInfo, error)) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, lowest, highest int64) (*coretypes.ResultBlockchainInfo, error) {
		if env.BlockStore.Height() == 0 {
			return nil, errNoBlock
		}
		return handle(call, lowest, highest)
	}, "minHeight,maxHeight", rpcserver.Cacheable())
}

// ValidatorsRoute is /validators.
func ValidatorsRoute(env *rpccore.Environment) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, height *int64, page, perPage *int) (*coretypes.ResultValidators, error) {
		if err := KnowsNext(env, height); err != nil {
			return nil, err
		}
		return env.Validators(call, height, page, perPage)
	}, "height,page,per_page", rpcserver.Cacheable("height"))
}

// KnowsNext stands before what CometBFT tells of the next block if no height is named. With none stored it takes that for
// the chain's first, which is true at genesis, but not of a node that has fetched a state.
func KnowsNext(env *rpccore.Environment, height *int64) error {
	if height != nil || env.BlockStore.Height() > 0 {
		return nil
	}
	state, err := env.StateStore.Load()
	if err == nil && state.LastBlockHeight > 0 {
		return errNoBlock
	}
	return err
}
