package txindex

import (
	"context"
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// shrinking has blocks up to 10, which all match. It prunes one as each of so many searches ends.
type shrinking struct {
	sm.BlockStore
	Searcher
	base, prunings int64
}

func (s *shrinking) SearchBlocks(_ context.Context, _ Plan, paging Paging) (Found[int64], error) {
	var heights []int64
	for height := s.base; height <= 10; height++ {
		heights = append(heights, height)
	}
	if s.prunings > 0 {
		s.base, s.prunings = s.base+1, s.prunings-1
	}
	return PageOf(heights, paging, func(height int64) (int64, error) { return height, nil })
}

func (s *shrinking) LoadBlock(height int64) *cmttypes.Block {
	if height < s.base {
		return nil
	}
	return &cmttypes.Block{Header: cmttypes.Header{Height: height}}
}

func (s *shrinking) LoadBlockMeta(int64) *cmttypes.BlockMeta { return &cmttypes.BlockMeta{} }

func TestABlockThatIsPrunedAsItsPageIsReadIsNotCounted(t *testing.T) {
	chain := &shrinking{base: 1, prunings: 1}
	search := Routes{chain, chain}.BlockSearch
	found, err := search(&rpctypes.Context{}, "block.height>0", nil, new(5), "asc")
	require.NoError(t, err)
	require.Equal(t, 9, found.TotalCount)
	require.Len(t, found.Blocks, 5)

	chain.prunings = pageTries
	_, err = search(&rpctypes.Context{}, "block.height>0", nil, new(5), "asc")
	require.ErrorIs(t, err, errOvertaken)
}
