package mempool

import (
	"testing"
	"testing/synctest"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func (b *choosy) ReapMaxTxs(int) (txs cmttypes.Txs) {
	for _, tx := range b.held.Range {
		txs = append(txs, tx.(cmttypes.Tx))
	}
	return txs
}

func TestAValidatorStaysWhileBlocksTakeWhatItHeldAndNotForWhatTheyPassOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, d := new(choosy), new(Drain)
		for _, tx := range []string{"cheap", "good"} {
			require.NoError(t, b.Admit(t.Context(), Offer{Tx: []byte(tx)}))
		}
		require.False(t, d.Update(true, 1, b))
		require.False(t, d.Update(true, 1000, b), "quick blocks show nothing")
		time.Sleep(time.Hour)
		b.held.Delete(cmttypes.Tx("good").Key())
		require.False(t, d.Update(true, 1000, b), "a block has just taken one")
		time.Sleep(time.Hour)
		require.False(t, d.Update(true, 1001, b), "a stall shows nothing")
		require.True(t, d.Update(true, 1000+unwantedBlocks, b))
	})
}
