package history

import (
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
)

// Serve has /block and /block_results look on the shelf for a height that the node's own stores lack.
func (s *Shelf) Serve(routes rpccore.RoutesMap, env *rpccore.Environment) {
	routes["block"] = rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlock, error) {
		return orShelved(s, env, height, 0, (*rpccore.Environment).Block)
	}, "height", rpcserver.Cacheable("height"))
	routes["block_results"] = rpcserver.NewRPCFunc(func(_ *rpctypes.Context, height *int64) (*coretypes.ResultBlockResults, error) {
		return s.BlockResults(env, height)
	}, "height", rpcserver.Cacheable("height"))
}

// BlockResults is that route, for whoever replaces it in turn. Only the next block vouches for a block's results, and
// a folder's last ones may be the very mistake at which the node stopped. So those are not served.
func (s *Shelf) BlockResults(env *rpccore.Environment, height *int64) (*coretypes.ResultBlockResults, error) {
	return orShelved(s, env, height, 1, (*rpccore.Environment).BlockResults)
}

// orShelved runs CometBFT's own handler, on the node's stores or on former ones that have so many blocks after the height.
func orShelved[R any](s *Shelf, env *rpccore.Environment, height *int64, after int64,
	handle func(*rpccore.Environment, *rpctypes.Context, *int64) (*R, error),
) (*R, error) {
	result, err := handle(env, nil, height)
	if err == nil || height == nil || !s.keep.Blocks.covers(*height, env.BlockStore.Height()) {
		return result, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.folders {
		if f.blocks == nil || *height > f.blocks.Height()-after {
			continue
		}
		former := &rpccore.Environment{BlockStore: f.blocks, StateStore: f.states, Logger: env.Logger}
		if result, err := handle(former, nil, height); err == nil {
			return result, nil
		}
	}
	return nil, err
}
