package txindex

import (
	"errors"
	"slices"

	rpccore "github.com/cometbft/cometbft/rpc/core"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// pageTries is enough unless a page takes as long to read as a block to come.
const pageTries = 3

var errOvertaken = errors.New("blocks were pruned as the page was read: ask again, for fewer or later ones")

// WholePages is CometBFT's block_search, which counts a block that is pruned as it reads the page, and leaves its place empty.
// This searches again then. pruned is the store whose base moves, which env's may look beyond.
func WholePages(env *rpccore.Environment, pruned comet.Blocks) func(*rpctypes.Context, string, *int, *int, string) (*coretypes.ResultBlockSearch, error) {
	return func(call *rpctypes.Context, q string, page, perPage *int, order string) (*coretypes.ResultBlockSearch, error) {
		for range pageTries {
			own, blocks, base := *env, &watchedBlocks{Blocks: env.BlockStore}, pruned.Base()
			own.BlockStore = blocks
			result, err := own.BlockSearch(call, q, page, perPage, order)
			// The base moves before a block goes.
			if !slices.ContainsFunc(blocks.missed, func(height int64) bool { return base <= height && height < pruned.Base() }) {
				return result, err
			}
		}
		return nil, errOvertaken
	}
}

// watchedBlocks notes the heights at which it has found nothing.
type watchedBlocks struct {
	comet.Blocks
	missed []int64
}

func (s *watchedBlocks) LoadBlock(height int64) *cmttypes.Block {
	block := s.Blocks.LoadBlock(height)
	if block == nil {
		s.missed = append(s.missed, height)
	}
	return block
}

func (s *watchedBlocks) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	meta := s.Blocks.LoadBlockMeta(height)
	if meta == nil {
		s.missed = append(s.missed, height)
	}
	return meta
}
