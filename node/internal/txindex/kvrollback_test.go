package txindex

import (
	"fmt"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	blockkv "github.com/cometbft/cometbft/state/indexer/block/kv"
	"github.com/cometbft/cometbft/state/txindex"
	"github.com/cometbft/cometbft/state/txindex/kv"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// It is CometBFT that writes the keys, so this fails if a later version lays them out otherwise.
func TestAnIndexThatIsRolledBackIsAsItWas(t *testing.T) {
	for _, discard := range []bool{false, true} {
		db, states := dbm.NewMemDB(), sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{DiscardABCIResponses: discard})
		txs, blocks := kv.NewTxIndex(resultsDB{db}), blockkv.New(dbm.NewPrefixDB(db, []byte("block_events")))
		execute := func(from, to int64) {
			for height := from; height <= to; height++ {
				events := []abci.Event{{Type: "transfer", Attributes: []abci.EventAttribute{
					{Key: "amount", Value: "5ibc/A", Index: true}, {Key: "at", Value: fmt.Sprint(height), Index: true},
				}}}
				require.NoError(t, states.SaveFinalizeBlockResponse(height, &abci.ResponseFinalizeBlock{Events: events, AppHash: []byte{1}}))
				require.NoError(t, blocks.Index(cmttypes.EventDataNewBlockEvents{Height: height, Events: events}))
				require.NoError(t, txs.AddBatch(&txindex.Batch{Ops: []*abci.TxResult{
					{Height: height, Tx: fmt.Append(nil, height), Result: abci.ExecTxResult{Events: events}},
					{Height: height, Index: 1, Tx: []byte("1"), Result: abci.ExecTxResult{Code: 32}}, // a repeat
				}[:min(height, 2)]}))
			}
			require.NoError(t, db.Set(spanKey, noteOf(Span{1, to})))
		}
		contents := func() map[string]string {
			all := map[string]string{}
			require.NoError(t, scan(db, nil, nil, func(key, value []byte) { all[string(key)] = string(value) }))
			return all
		}
		execute(1, 8)
		before := contents()
		execute(9, 12)
		for range 2 {
			require.NoError(t, TruncateKVAbove(db, states, 8))
			require.Equal(t, before, contents())
		}
	}
}
