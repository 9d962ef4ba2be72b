package ibcclient

import (
	"context"
	"errors"
	"slices"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
)

// MetasAtOnce is the most heights that [Chain.BlockMetas] can be asked about. It is CometBFT's limit.
const MetasAtOnce = 20

// BlockMetas describes those of the blocks from first to last that an endpoint has, on its word.
func (c *Chain) BlockMetas(ctx context.Context, first, last int64) ([]*cmttypes.BlockMeta, error) {
	return Call(ctx, c, func(ctx context.Context, rpc *rpchttp.HTTP) ([]*cmttypes.BlockMeta, error) {
		result, err := rpc.BlockchainInfo(ctx, first, last)
		if err != nil {
			return nil, err
		}
		metas := result.BlockMetas[:min(len(result.BlockMetas), MetasAtOnce)]
		return slices.DeleteFunc(metas, func(meta *cmttypes.BlockMeta) bool { return meta == nil }), nil
	})
}

// TxsAt returns a block's transactions, on an endpoint's word. Some may have failed.
func (c *Chain) TxsAt(ctx context.Context, height int64) (cmttypes.Txs, error) {
	return Call(ctx, c, func(ctx context.Context, rpc *rpchttp.HTTP) (cmttypes.Txs, error) {
		result, err := rpc.Block(ctx, &height)
		if err != nil {
			return nil, err
		}
		return result.Block.Txs, nil
	})
}

// EvidenceAt returns a block's evidence, on an endpoint's word. A node of ours has it even if it lacks the block.
func (c *Chain) EvidenceAt(ctx context.Context, height int64) (cmttypes.EvidenceList, error) {
	return callEndpoints(ctx, c, func(ctx context.Context, e *endpoint) (cmttypes.EvidenceList, error) {
		result, noBlock := e.rpc.Block(ctx, &height)
		if noBlock == nil {
			return result.Block.Evidence.Evidence, nil
		}
		var archived cmttypes.EvidenceData
		if _, err := e.plain.Call(ctx, admit.EvidenceRoute, map[string]any{"height": height}, &archived); err != nil {
			return nil, errors.Join(noBlock, err)
		}
		return archived.Evidence, nil
	})
}
