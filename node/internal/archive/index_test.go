package archive

import (
	"cmp"
	"context"
	"slices"

	abci "github.com/cometbft/cometbft/abci/types"
	rpccore "github.com/cometbft/cometbft/rpc/core"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/txindex"
)

// testIndex is CometBFT's, but says what it lacks, as the node's does.
type testIndex struct {
	env   *rpccore.Environment
	first int64
}

func (x testIndex) SearchTxs(ctx context.Context, p txindex.Plan, paging txindex.Paging) (none txindex.Found[*abci.TxResult], _ error) {
	txs := must(x.env.TxIndexer.Search(ctx, p.Query))
	if p.Heights().First < x.first && (len(txs) == 0 || !p.NamesOne()) {
		return none, txindex.PartialError{First: x.first, HeightKey: cmt.TxHeightKey}
	}
	slices.SortFunc(txs, func(a, b *abci.TxResult) int { return cmp.Compare(a.Height, b.Height) })
	return txindex.PageOf(txs, paging, itself)
}

func (x testIndex) SearchBlocks(ctx context.Context, p txindex.Plan, paging txindex.Paging) (none txindex.Found[int64], _ error) {
	heights := must(x.env.BlockIndexer.Search(ctx, p.Query))
	if p.Heights().First < x.first && (len(heights) == 0 || !p.NamesOne()) {
		return none, txindex.PartialError{First: x.first, HeightKey: cmt.BlockHeightKey}
	}
	return txindex.PageOf(heights, paging, itself)
}

func itself[T any](match T) (T, error) { return match, nil }
