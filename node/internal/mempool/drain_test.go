package mempool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/custody"
)

func (b *choosy) ReapMaxTxs(int) (txs cmttypes.Txs) {
	for _, tx := range b.held.Range {
		txs = append(txs, tx.(cmttypes.Tx))
	}
	return txs
}

func TestWhatIsTooCheapForTheNewSetAndHadNoCodeZeroKeepsNoValidator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, d := new(choosy), Drain{Met: anyPrice{}.Met}
		for _, tx := range []string{"cheap", "good"} {
			require.NoError(t, b.Admit(t.Context(), Offer{Tx: []byte(tx)}))
		}
		require.False(t, d.Update(true, 1, b))
		time.Sleep(time.Hour)
		require.False(t, d.Update(true, 1000, b), "validators take the other")

		b.held.Delete(cmttypes.Tx("good").Key())
		d.Update(false, 1000, b)
		require.False(t, d.Update(true, 1000, b))
		time.Sleep(time.Hour)
		require.False(t, d.Update(true, 1001, b), "a stall shows nothing")
		require.True(t, d.Update(true, 1000+unwantedBlocks, b))

		f := newFront(t, 100)
		asked(f, "unanswered", custody.Lasting)
		require.True(t, f.Drained(false, true))
	})
}

type unmodifiedPeer struct{ namedPeer }

func (unmodifiedPeer) NodeInfo() p2p.NodeInfo { return p2p.DefaultNodeInfo{} }

func TestWhatWasSpilledIsNoPromiseThatKeepsAValidator(t *testing.T) {
	f, tx := newFront(t, 100), cmttypes.Tx("cheap")
	f.Spill(tx, unmodifiedPeer{})
	for range 2 { // the second time after a restart
		f.tend(t.Context())
		require.True(t, f.Backend.Holds(tx.Key()) && f.custody.has(tx.Key()))
		f.Drained(true, false)
		require.True(t, f.Drained(false, true))

		require.NoError(t, f.custody.sync())
		f.custody.file.close()
		var err error
		f.custody, err = openHoldings(f.Dir, f.MaxTxs, f.now())
		require.NoError(t, err)
	}
}
