package api

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// countedBlocks has blocks of a quarter of keptBytes each, from a base up.
type countedBlocks struct {
	comet.Blocks
	base    int64
	damaged bool
	reads   atomic.Int64
}

func txsAt(height int64) (txs cmttypes.Txs) {
	for i := range largeBlock + 1 {
		txs = append(txs, fmt.Appendf(nil, "%d/%d", height, i))
	}
	return txs
}

func (c *countedBlocks) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	if height < c.base {
		return nil
	}
	return &cmttypes.BlockMeta{BlockID: cmttypes.BlockID{Hash: fmt.Append(nil, height)}, BlockSize: keptBytes / 4, NumTxs: largeBlock + 1}
}

func (c *countedBlocks) LoadBlock(height int64) *cmttypes.Block {
	if c.reads.Add(1); c.damaged {
		panic("damaged")
	}
	return &cmttypes.Block{Data: cmttypes.Data{Txs: txsAt(height)}}
}

func TestTheLookupsOfALargeBlockShareOneReadingOfIt(t *testing.T) {
	store := &countedBlocks{}
	blocks := &largeBlocks{Blocks: store}
	var wallets sync.WaitGroup
	for height := range int64(2) {
		txs := txsAt(height)
		for i := range txs {
			wallets.Go(func() {
				assert.Equal(t, txs.Proof(i), blocks.proof(height, uint32(i)))
				assert.Equal(t, txs, blocks.LoadBlock(height).Txs)
			})
		}
	}
	wallets.Wait()
	require.EqualValues(t, 2, store.reads.Load())
}

func TestLargeBlocksAreKeptWithinABoundAndOnlyWhileTheStoreHasThem(t *testing.T) {
	store := &countedBlocks{damaged: true}
	blocks := &largeBlocks{Blocks: store}
	require.Panics(t, func() { blocks.LoadBlock(1) })
	store.damaged = false
	readsFor := func(heights ...int64) int64 {
		before := store.reads.Load()
		for _, height := range heights {
			require.Equal(t, txsAt(height), blocks.LoadBlock(height).Txs)
		}
		return store.reads.Load() - before
	}
	require.EqualValues(t, 5, readsFor(1, 2, 3, 4, 1, 5))
	require.Zero(t, readsFor(1, 3, 4, 5))
	require.EqualValues(t, 1, readsFor(2), "it was the longest unasked")

	store.base = 3
	require.Nil(t, blocks.LoadBlock(2))
	require.Zero(t, blocks.proof(2, 0))
}
