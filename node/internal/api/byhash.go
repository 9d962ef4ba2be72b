package api

import (
	"fmt"

	"github.com/cometbft/cometbft/libs/bytes"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/tip"
)

// ServeByHash lets CometBFT's null, which says that there is no such block, stand only if the node has them all.
// handoff returns the header of a handoff, which is kept for good, or nil.
func ServeByHash(routes rpccore.RoutesMap, env *rpccore.Environment, chain *tip.Tip, initialHeight int64, handoff func(hash []byte) *cmttypes.Header) {
	unlessComplete := func(caughtUp bool, hash []byte) error {
		if !caughtUp {
			return fmt.Errorf("%w: this node may not have reached block %X", tip.ErrCatchingUp, hash)
		}
		if base := env.BlockStore.Base(); base != initialHeight {
			return fmt.Errorf("block %X is not available by its hash, lowest height is %d: if it is older, ask by its height", hash, base)
		}
		return nil
	}
	routes["header_by_hash"] = rpcserver.NewRPCFunc(func(ctx *rpctypes.Context, hash bytes.HexBytes) (*coretypes.ResultHeader, error) {
		caughtUp := chain.Now().Standing == tip.Current // judged first, so that the search is no older than the judgement
		result, err := env.HeaderByHash(ctx, hash)
		if err == nil && result.Header == nil {
			result.Header = handoff(hash)
		}
		if err == nil && result.Header == nil {
			err = unlessComplete(caughtUp, hash)
		}
		return result, err
	}, "hash", rpcserver.Cacheable())
	routes["block_by_hash"] = rpcserver.NewRPCFunc(func(ctx *rpctypes.Context, hash []byte) (*coretypes.ResultBlock, error) {
		caughtUp := chain.Now().Standing == tip.Current
		result, err := env.BlockByHash(ctx, hash)
		if err == nil && result.Block == nil {
			err = unlessComplete(caughtUp, hash)
		}
		return result, err
	}, "hash", rpcserver.Cacheable())
}
