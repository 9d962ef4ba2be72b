package archive

import (
	"fmt"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/internal/results"
	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/txindex"
)

// Serve replaces the routes that relayers and light clients use with ones that reach into the
// archive. The others are left alone: /status and /block still tell the truth about what is pruned.
// It returns the handler of /tx_search.
func (a *Archive) Serve(routes rpccore.RoutesMap, env *rpccore.Environment, index txindex.Searcher) func(*rpctypes.Context, string, bool, *int, *int, string) (*coretypes.ResultTxSearch, error) {
	// CometBFT's own handlers do the work, on stores that go further back.
	deep := *env
	deep.BlockStore = deepBlocks{env.BlockStore, a}
	deep.StateStore = deepStates{env.StateStore, env.BlockStore, a}
	searches := txindex.Routes{Searcher: deepSearcher{index, env.TxIndexer.Get, a}, Blocks: hollowBlocks{deep.BlockStore, a}}
	h := handlers{archive: a, stock: env, deep: &deep, searches: searches}

	routes["commit"] = rpc.CommitRoute(env, h.commit)
	routes["header"] = rpc.BlockRoute(env, h.header)
	routes["validators"] = rpc.ValidatorsRoute(&deep)
	routes["blockchain"] = rpc.BlockchainRoute(env, h.blockchain)
	routes["block_results"] = rpc.BlockRoute(env, h.quickBlockResults)
	routes["tx_search"] = rpcserver.NewRPCFunc(h.quickTxSearch, "query,prove,page,per_page,order_by")
	routes["block_search"] = rpcserver.NewRPCFunc(h.blockSearch, "query,page,per_page,order_by")
	routes[admit.EvidenceRoute] = rpcserver.NewRPCFunc(h.evidence, "height", rpcserver.Cacheable())
	routes[admit.HandoffRoute] = rpcserver.NewRPCFunc(a.copiedHandoff, "hash", rpcserver.Cacheable())
	return h.txSearch
}

type handlers struct {
	archive     *Archive
	stock, deep *rpccore.Environment
	searches    txindex.Routes
}

// pruned returns the light block at a height that CometBFT has pruned, and nil at any other.
func (h handlers) pruned(height *int64) (*lightBlock, error) {
	if height == nil || *height >= h.stock.BlockStore.Base() {
		return nil, nil // CometBFT answers.
	}
	block, err := h.archive.store.lightBlock(*height)
	return block, unlessNotHeld(err)
}

// orPruned asks CometBFT first, because it may prune a height at any moment before it answers.
func orPruned[T any](h handlers, height *int64, stock func(*rpctypes.Context, *int64) (*T, error),
	archived func(*lightBlock) *T,
) (*T, error) {
	result, stockErr := stock(nil, height)
	block, err := h.pruned(height)
	if block == nil && err == nil {
		return result, stockErr
	}
	if err != nil {
		return nil, err
	}
	return archived(block), nil
}

func (h handlers) commit(_ *rpctypes.Context, height *int64) (*coretypes.ResultCommit, error) {
	return orPruned(h, height, h.stock.Commit, func(b *lightBlock) *coretypes.ResultCommit {
		return coretypes.NewResultCommit(b.header, b.commit, true)
	})
}

func (h handlers) header(_ *rpctypes.Context, height *int64) (*coretypes.ResultHeader, error) {
	return orPruned(h, height, h.stock.Header, func(b *lightBlock) *coretypes.ResultHeader {
		return &coretypes.ResultHeader{Header: b.header}
	})
}

// evidence outlasts its block, since a provider punishes only for what is brought to it.
func (h handlers) evidence(_ *rpctypes.Context, height int64) (*cmt.EvidenceData, error) {
	block, err := h.archive.store.lightBlock(height)
	if err != nil {
		return nil, fmt.Errorf("height %d is not available: %w", height, err)
	}
	evidence := new(cmt.EvidenceData)
	return evidence, evidence.FromProto(&block.evidence)
}

func (h handlers) quickBlockResults(ctx *rpctypes.Context, height *int64) (*results.Block, error) {
	stock, err := h.blockResults(ctx, height)
	if err != nil {
		return nil, err
	}
	return results.Of(stock), nil
}

func (h handlers) quickTxSearch(ctx *rpctypes.Context, query string, prove bool, page, perPage *int, orderBy string) (*results.Search, error) {
	stock, err := h.txSearch(ctx, query, prove, page, perPage, orderBy)
	if err != nil {
		return nil, err
	}
	return results.OfSearch(stock), nil
}

func (h handlers) blockSearch(ctx *rpctypes.Context, query string, page, perPage *int, orderBy string) (*coretypes.ResultBlockSearch, error) {
	return h.searches.BlockSearch(noteHermes(ctx), query, page, perPage, orderBy)
}

func (h handlers) blockchain(ctx *rpctypes.Context, lowest, highest int64) (*coretypes.ResultBlockchainInfo, error) {
	result, err := h.deep.BlockchainInfo(ctx, lowest, highest)
	if err != nil {
		return nil, err
	}
	for i, meta := range result.BlockMetas {
		if meta == nil && i == 0 {
			return nil, fmt.Errorf("height %d is not available", highest)
		} else if meta == nil {
			result.BlockMetas = result.BlockMetas[:i]
			break
		}
	}
	return result, nil
}

// deepBlocks is a block store with no base, which has a pruned block's header if the archive does.
type deepBlocks struct {
	comet.Blocks
	archive *Archive
}

func (deepBlocks) Base() int64 { return 1 }

func (s deepBlocks) LoadBlockMeta(height int64) *cmt.BlockMeta {
	if meta := s.Blocks.LoadBlockMeta(height); meta != nil {
		return meta
	}
	block, err := s.archive.store.lightBlock(height)
	if err != nil {
		return nil
	}
	return block.meta()
}

type deepStates struct {
	comet.StateStore
	blocks  comet.Blocks
	archive *Archive
}

func (s deepStates) LoadValidators(height int64) (*cmt.ValidatorSet, error) {
	if height >= s.blocks.Base() {
		if set, err := s.StateStore.LoadValidators(height); err == nil {
			return s.archive.store.unlessRefuted(height, set)
		}
	}
	set, err := s.archive.store.validatorSet(height)
	if err != nil {
		return nil, fmt.Errorf("height %d is not available, lowest height is %d: %w", height, s.archive.Extent().Lowest, err)
	}
	return s.archive.store.unlessRefuted(height, set)
}
