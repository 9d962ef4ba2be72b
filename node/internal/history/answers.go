package history

import (
	"bytes"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// Block looks on the shelf for a height that the node's own stores lack.
func (s *Shelf) Block(env *rpccore.Environment, height *int64) (*coretypes.ResultBlock, error) {
	return orShelved(s, env, height, (*rpccore.Environment).Block, func(_ *folder, found *coretypes.ResultBlock) bool { return found.Block != nil })
}

// BlockResults does likewise.
func (s *Shelf) BlockResults(env *rpccore.Environment, height *int64) (*coretypes.ResultBlockResults, error) {
	return orShelved(s, env, height, (*rpccore.Environment).BlockResults, s.vouchedFor)
}

// ConsensusParams also looks on the shelf. An EVM's server takes a block's gas limit from them, and hides a failure.
func (s *Shelf) ConsensusParams(env *rpccore.Environment, height *int64) (*coretypes.ResultConsensusParams, error) {
	load := func(stores *rpccore.Environment, call *rpctypes.Context, height *int64) (*coretypes.ResultConsensusParams, error) {
		if stores == env {
			return env.ConsensusParams(call, height)
		}
		params, err := stores.StateStore.LoadConsensusParams(*height) // CometBFT's handler needs a reactor
		return &coretypes.ResultConsensusParams{BlockHeight: *height, ConsensusParams: params}, err
	}
	return orShelved(s, env, height, load, func(f *folder, found *coretypes.ResultConsensusParams) bool {
		return bytes.Equal(found.ConsensusParams.Hash(), f.blocks.LoadBlockMeta(found.BlockHeight).Header.ConsensusHash)
	})
}

// vouchedFor goes by the next block, which a node stores only if it agrees with its own results.
// A folder's last results have none there, and may be the very mistake at which the node stopped.
func (s *Shelf) vouchedFor(f *folder, results *coretypes.ResultBlockResults) bool {
	if results.Height < f.blocks.Height() {
		return true
	}
	next := s.header(results.Height + 1)
	return next != nil && bytes.Equal(next.LastResultsHash, cmttypes.NewResults(results.TxsResults).Hash()) && bytes.Equal(next.AppHash, results.AppHash)
}

// orShelved runs CometBFT's own handler, on the node's stores or on former ones.
func orShelved[R any](s *Shelf, env *rpccore.Environment, height *int64,
	handle func(*rpccore.Environment, *rpctypes.Context, *int64) (*R, error), sound func(*folder, *R) bool,
) (*R, error) {
	result, err := handle(env, nil, height)
	if err == nil || height == nil || !s.keep.Blocks.covers(*height, env.BlockStore.Height()) {
		return result, err
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, f := range s.folders {
		if !s.has(f, *height, env.BlockStore.Height()) {
			continue
		}
		former := &rpccore.Environment{BlockStore: f.blocks, StateStore: f.states, Logger: env.Logger}
		if result, err := handle(former, nil, height); err == nil && sound(f, result) {
			return result, nil
		}
	}
	return nil, err
}
