package outcome

import (
	"bytes"
	"strings"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/txindex"
)

// someResults have the empty and the odd values that an encoder could get wrong.
func someResults(height int64) *abci.ResponseFinalizeBlock {
	odd := []abci.Event{{}, {Type: "a", Attributes: []abci.EventAttribute{}}, {Type: "<b>", Attributes: []abci.EventAttribute{
		{}, {Key: "k,", Value: strings.Repeat("long,", 40), Index: true}, {Value: "\"é\u2028\x00\xff"},
	}}}
	return []*abci.ResponseFinalizeBlock{
		{AppHash: []byte{1}, TxResults: []*abci.ExecTxResult{}, Events: []abci.Event{}, ValidatorUpdates: []abci.ValidatorUpdate{}},
		{
			AppHash: []byte{1}, Events: odd, TxResults: []*abci.ExecTxResult{
				{}, {Data: []byte{}, Events: []abci.Event{}}, {Data: bytes.Repeat([]byte{0xff}, 200), GasWanted: 1 << 60, GasUsed: -1, Events: odd},
				{Code: 300, Log: "<\"é>", Info: "\\", Codespace: "sdk"},
			},
			ValidatorUpdates:      []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 5)},
			ConsensusParamUpdates: new(cmttypes.DefaultConsensusParams().ToProto()),
		},
	}[height%2]
}

func TestResultsAreSavedOnceAndWhereCometBFTReadsThem(t *testing.T) {
	db, stock := dbm.NewMemDB(), comet.NewStateStore(dbm.NewMemDB(), comet.StateStoreOptions{})
	ours := &saver{StateStore: comet.NewStateStore(db, comet.StateStoreOptions{}), db: db, block: &txindex.Block{}}
	require.NoError(t, ours.StateStore.SaveFinalizeBlockResponse(1, someResults(2))) // and is rolled back
	for height := int64(1); height <= 2; height++ {
		given, left := someResults(height), someResults(height)
		require.NoError(t, ours.SaveFinalizeBlockResponse(height, given))
		require.NoError(t, stock.SaveFinalizeBlockResponse(height, left))
		require.Equal(t, left, given)
		want, err := stock.LoadFinalizeBlockResponse(height)
		require.NoError(t, err)
		got, err := ours.LoadFinalizeBlockResponse(height)
		require.NoError(t, err)
		require.Equal(t, want, got)
		_, err = ours.LoadLastFinalizeBlockResponse(1)
		require.Error(t, err)
	}
}
