package txindex

import (
	"strconv"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestOneNarrowConditionIsEnoughForASearchOfCometBFTsIndex(t *testing.T) {
	const last = 50
	x := &KV{db: dbm.NewMemDB(), mostMatches: 10}
	txs, blocks := comet.NewKVIndexers(x.db)
	for height := int64(1); height <= last; height++ {
		events := []abci.Event{{Type: "pay", Attributes: []abci.EventAttribute{
			{Key: "from", Value: "exchange", Index: true}, {Key: "amount", Value: "5", Index: true}, {Key: "to", Value: "c" + strconv.FormatInt(height%25, 10), Index: true},
		}}}
		require.NoError(t, txs.Index(&abci.TxResult{Height: height, Tx: txAt(height), Result: abci.ExecTxResult{Events: events}}))
		require.NoError(t, blocks.Index(cmttypes.EventDataNewBlockEvents{Height: height, Events: events}))
	}
	for text, wanted := range map[string][]int64{
		"pay.to='c20' AND pay.from='exchange'":                  {20, 45},
		"pay.from='exchange' AND pay.to='c20'":                  {20, 45},
		"pay.from='exchange' AND pay.to='c20' AND pay.amount>1": {20, 45},
		"pay.from='exchange' AND pay.to='nobody'":               nil,
	} {
		p := ofTxs(text)
		p.within.Last = last
		heights, err := x.searchBlocks(t.Context(), p)
		require.NoError(t, err, text)
		require.ElementsMatch(t, wanted, heights, text)
		found, err := x.searchTxs(t.Context(), p)
		require.NoError(t, err, text)
		require.Len(t, found, len(wanted), text)
		for i, tx := range found {
			require.Equal(t, wanted[i], tx.Height, text)
		}
	}
	_, err := x.searchTxs(t.Context(), ofTxs("pay.from='exchange' AND pay.amount>1"))
	require.ErrorContains(t, err, "narrow the search")
}
