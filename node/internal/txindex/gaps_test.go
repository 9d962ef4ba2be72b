package txindex

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

type archived struct {
	*chain
	meta atomic.Pointer[cmttypes.BlockMeta]
}

func (a *archived) LoadBlockMeta(int64) *cmttypes.BlockMeta { return a.meta.Load() }

// Block 20 has nothing in the index, and is pruned. The archive fetches its header some time after the start.
func TestAnEmptyPrunedBlockHidesNoneOfCometBFTsIndex(t *testing.T) {
	for _, txs := range []cmttypes.Txs{nil, {txAt(20)}} {
		synctest.Test(t, func(t *testing.T) {
			c := newChain(50)
			c.indexAsCometBFT(t, 1, 50, 20)
			c.base = 30
			x := c.run(t, c.open(t))
			archive := &archived{chain: c}
			x.kv.blocks = archive
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go x.kv.Run(ctx, func(err error) { t.Error(err) })
			time.Sleep(time.Minute)
			require.ErrorContains(t, x.Lacks(ofTxs("message.sender='alice'")), "below 21")

			archive.meta.Store(&cmttypes.BlockMeta{Header: cmttypes.Header{DataHash: txs.Hash()}, NumTxs: -1})
			time.Sleep(time.Minute)
			require.Equal(t, len(txs) == 0, x.Lacks(ofTxs("message.sender='alice'")) == nil)
		})
	}
}

func TestASearchThatAvoidsAHoleInCometBFTsIndexIsAnswered(t *testing.T) {
	c := newChain(50)
	c.indexAsCometBFT(t, 1, 50, 20)
	c.base = 30
	x := c.run(t, c.open(t))
	below := ofTxs("message.sender='alice' AND tx.height<20")
	require.NoError(t, x.Lacks(below))
	found, err := x.Txs(t.Context(), below, Paging{})
	require.NoError(t, err)
	require.Equal(t, 19, found.Total)
	for _, text := range []string{"tx.height=20", "tx.height<=25", "tx.height>=15"} {
		require.Error(t, x.Lacks(ofTxs(text)), text)
	}
}

func TestASearchThatEndsBelowASkipIsAnsweredAsBefore(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	count := func(x *Log, text string) int {
		require.NoError(t, x.Lacks(ofTxs(text)), text)
		found, err := x.Txs(t.Context(), ofTxs(text), Paging{})
		require.NoError(t, err)
		return found.Total
	}
	x, before := h.grow(t, h.open(t, db, 0), 11), map[string]int{}
	for _, text := range []string{"tx.height=3", "tx.height<=11", "send_packet.channel='a' AND tx.height<=11"} {
		before[text] = count(x, text)
		require.Positive(t, before[text], text)
	}
	h.base, h.executed = 50, 52
	for range 2 {
		x = h.grow(t, h.open(t, db, 0), 60)
		for text, total := range before {
			require.Equal(t, total, count(x, text), text)
		}
		require.Error(t, x.Lacks(ofTxs("tx.height<=12")))
	}

	require.NoError(t, TruncateAbove(db, 5))
	x = h.grow(t, h.open(t, db, 0), 60)
	require.Equal(t, before["tx.height=3"], count(x, "tx.height=3"))
	require.Error(t, x.Lacks(ofTxs("tx.height=6")))

	require.NoError(t, db.Delete(pageKey(place{3, 1})))
	_, err := x.Txs(t.Context(), ofTxs("tx.height=3"), Paging{})
	require.ErrorIs(t, err, errNoPage)
}

func TestAFastNodeSearchesOnlyWhatItHasNotPrunedBelowAGap(t *testing.T) {
	h, db := newHistory(0), dbm.NewMemDB()
	h.grow(t, h.open(t, db, 0), 31)
	x := h.grow(t, h.open(t, db, 40), 99)
	h.base = 60
	for _, x := range []*Log{h.grow(t, x, 100), h.grow(t, h.open(t, db, 0), 101)} {
		for height, kept := range map[int64]bool{3: true, 31: true, 35: false} {
			require.Equal(t, kept, x.Lacks(ofTxs(fmt.Sprint("tx.height=", height))) == nil, height)
		}
	}
}
