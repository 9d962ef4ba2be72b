package mempool

import (
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

type pupil struct {
	anyPrice
	taught bool
}

func (p *pupil) Taken(int64, cmttypes.Address, cmttypes.Tx) { p.taught = true }

func TestABlockShowsNoPriceIfItsProposerMayHaveWaivedThat(t *testing.T) {
	for _, way := range []string{"at once", "late", "from a peer first", "near a handoff"} {
		t.Run(way, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, prices, tx, height := newFront(t, 100), new(pupil), cmttypes.Tx("cheap"), int64(3)
				f.Prices, f.Proof = prices, ByReceipt
				f.Handoff = func(bool) (near, stays bool) { return way == "near a handoff", false }
				switch way {
				case "late":
					height++
				case "from a peer first":
					require.NoError(t, f.Backend.Admit(t.Context(), Offer{Tx: tx}))
				}
				_, err := f.begin(t.Context(), Request{Tx: tx, Since: time.Now()})
				require.NoError(t, err)
				time.Sleep(10 * time.Second)
				f.Blocks.heights.Put(tx.Key(), height)
				f.Tip.Commit(tip.Block{Height: height})
				f.tend(t.Context())
				require.Equal(t, way == "at once", prices.taught)
			})
		})
	}
}
