package txindex

import (
	"context"
	"strings"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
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
	blockBytes     int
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

func (s *shrinking) LoadBlockMeta(int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{BlockSize: s.blockBytes}
}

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

func TestOnlyAPageOfOneMayBeHuge(t *testing.T) {
	chain, tx := &shrinking{base: 1, blockBytes: mostPageBytes + 1}, &abci.TxResult{Tx: make([]byte, mostPageBytes)}
	for size, want := range map[int]error{1: nil, 2: ErrPageTooLarge} {
		_, err := Routes{chain, chain}.BlockSearch(&rpctypes.Context{}, "block.height>0", nil, &size, "")
		require.ErrorIs(t, err, want)
		_, err = PageOf([]int{1, 2}, Paging{Size: size}, func(int) (*abci.TxResult, error) { return tx, nil })
		require.ErrorIs(t, err, want)
	}
}

func TestOnlyAHugeSearchOfBlocksIsRefusedForItsLength(t *testing.T) {
	for conditions, want := range map[int]error{100: nil, 100_000: errLongQuery} {
		chain := &shrinking{base: 1}
		_, err := Routes{chain, chain}.BlockSearch(&rpctypes.Context{}, "block.height>0"+strings.Repeat(" AND a=1", conditions), nil, nil, "")
		require.Equal(t, want, err)
	}
}
