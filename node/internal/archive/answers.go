package archive

import (
	"fmt"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/txindex"
)

// Answers are those that relayers and light clients need, and reach into the archive.
type Answers struct {
	archive     *Archive
	stock, deep *rpccore.Environment
	searches    txindex.Routes
}

// Answers go by CometBFT's stores and the index first.
func (a *Archive) Answers(env *rpccore.Environment, index txindex.Searcher) Answers {
	// CometBFT's own handlers do the work, on stores that go further back.
	deep := *env
	deep.BlockStore = deepBlocks{env.BlockStore, a}
	deep.StateStore = deepStates{env.StateStore, env.BlockStore, a}
	searches := txindex.Routes{Searcher: deepSearcher{index, env.TxIndexer.Get, a}, Blocks: hollowBlocks{deep.BlockStore, a}}
	return Answers{archive: a, stock: env, deep: &deep, searches: searches}
}

// Deep has stores that go back as far as the archive.
func (h Answers) Deep() *rpccore.Environment { return h.deep }

// pruned returns the light block at a height that CometBFT has pruned, and nil at any other.
func (h Answers) pruned(height *int64) (*lightBlock, error) {
	if height == nil || *height >= h.stock.BlockStore.Base() {
		return nil, nil // CometBFT answers.
	}
	block, err := h.archive.store.lightBlock(*height)
	return block, unlessNotHeld(err)
}

// orPruned asks CometBFT first, because it may prune a height at any moment before it answers.
func orPruned[T any](h Answers, height *int64, stock func(*rpctypes.Context, *int64) (*T, error),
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

// Commit is CometBFT's, or the archive's at a pruned height.
func (h Answers) Commit(_ *rpctypes.Context, height *int64) (*coretypes.ResultCommit, error) {
	return orPruned(h, height, h.stock.Commit, func(b *lightBlock) *coretypes.ResultCommit {
		return coretypes.NewResultCommit(b.header, b.commit, true)
	})
}

// Header is likewise.
func (h Answers) Header(_ *rpctypes.Context, height *int64) (*coretypes.ResultHeader, error) {
	return orPruned(h, height, h.stock.Header, func(b *lightBlock) *coretypes.ResultHeader {
		return &coretypes.ResultHeader{Header: b.header}
	})
}

// Evidence outlasts its block, since a provider punishes only for what is brought to it.
func (h Answers) Evidence(_ *rpctypes.Context, height int64) (*cmt.EvidenceData, error) {
	block, err := h.archive.store.lightBlock(height)
	if err != nil {
		return nil, fmt.Errorf("height %d is not available: %w", height, err)
	}
	evidence := new(cmt.EvidenceData)
	return evidence, evidence.FromProto(&block.evidence)
}

// BlockSearch also finds the pruned blocks that sent packets.
func (h Answers) BlockSearch(ctx *rpctypes.Context, query string, page, perPage *int, orderBy string) (*coretypes.ResultBlockSearch, error) {
	return h.searches.BlockSearch(noteHermes(ctx), query, page, perPage, orderBy)
}

// Blockchain ends at the first header that the node lacks.
func (h Answers) Blockchain(ctx *rpctypes.Context, lowest, highest int64) (*coretypes.ResultBlockchainInfo, error) {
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
