package txindex

import (
	"context"
	"testing"

	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// allFull is a chain whose every block is full, and matches every search.
type allFull struct {
	Searcher
	comet.Blocks
	tx     cmttypes.Tx
	loaded int
}

func (*allFull) SearchBlocks(_ context.Context, _ Plan, page Paging) (Found[int64], error) {
	return Found[int64]{Page: make([]int64, page.Size), Total: page.Size}, nil
}

func (c *allFull) LoadBlockMeta(int64) *cmttypes.BlockMeta {
	return &cmttypes.BlockMeta{BlockSize: len(c.tx)}
}

func (c *allFull) LoadBlock(int64) *cmttypes.Block {
	c.loaded += len(c.tx)
	return &cmttypes.Block{Data: cmttypes.Data{Txs: cmttypes.Txs{c.tx}}}
}

func TestOnePageOfASearchIsBoundedInBytes(t *testing.T) {
	chain := &allFull{tx: make([]byte, 21<<20)}
	_, _ = Routes{Searcher: chain, Blocks: chain}.BlockSearch(&rpctypes.Context{}, "block.height>0", nil, new(100), "") // a refusal would do
	require.Less(t, chain.loaded, 1<<30, "one page took over a gigabyte")
}
