package results

import (
	"slices"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var transfer = abci.Event{Type: "transfer", Attributes: []abci.EventAttribute{
	{Key: "recipient", Value: "cosmos1vhhlzpy3qlfmeftkz4eslvzw52wz52g4fpc7em", Index: true},
	{Key: "amount", Value: "475ulark", Index: true},
	{Key: "msg_index", Value: "0"},
}}

func TestTheSpellingIsCometBFTs(t *testing.T) {
	for _, stock := range []*coretypes.ResultBlockResults{{}, {
		Height: 7, AppHash: []byte{1}, FinalizeBlockEvents: []abci.Event{transfer, {}},
		ValidatorUpdates:      []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 5)},
		ConsensusParamUpdates: new(cmttypes.DefaultConsensusParams().ToProto()),
		TxsResults: []*abci.ExecTxResult{
			{},
			{Data: []byte{0xff, 0}, GasWanted: 1 << 60, GasUsed: -1, Events: []abci.Event{transfer, {}, {Attributes: []abci.EventAttribute{{}}}}},
			{Code: 32, Log: "<\"é\u2028\x00>", Info: "\\", Codespace: "sdk"},
		},
	}} {
		want, err := cmtjson.Marshal(stock)
		require.NoError(t, err)
		got, err := cmtjson.Marshal(Of(stock))
		require.NoError(t, err)
		require.Equal(t, string(want), string(got))

		var read Block
		require.NoError(t, cmtjson.Unmarshal(want, &read))
		again, err := cmtjson.Marshal(read.Stock())
		require.NoError(t, err)
		require.Equal(t, string(want), string(again))
	}
}

func BenchmarkAFullBlock(b *testing.B) {
	payment := &abci.ExecTxResult{Data: make([]byte, 44), GasWanted: 400_000, GasUsed: 88_209, Events: slices.Repeat([]abci.Event{transfer}, 12)}
	stock := &coretypes.ResultBlockResults{TxsResults: slices.Repeat([]*abci.ExecTxResult{payment}, 1500)}
	text, err := cmtjson.Marshal(stock)
	require.NoError(b, err)
	for name, value := range map[string]any{"stock": stock, "ours": Of(stock)} {
		b.Run("write/"+name, func(b *testing.B) {
			for b.Loop() {
				_, err = cmtjson.Marshal(value)
			}
		})
		b.Run("read/"+name, func(b *testing.B) {
			for b.Loop() {
				err = cmtjson.Unmarshal(text, value)
			}
		})
		require.NoError(b, err)
	}
}

func TestASearchIsSpeltAsCometBFTs(t *testing.T) {
	block := cmttypes.Txs{[]byte("one"), []byte("two")}
	for _, stock := range []*coretypes.ResultTxSearch{{Txs: []*coretypes.ResultTx{}}, {TotalCount: 9, Txs: []*coretypes.ResultTx{
		{},
		{Hash: block[1].Hash(), Height: 7, Index: 1, Tx: block[1], Proof: block.Proof(1), TxResult: abci.ExecTxResult{
			Code: 32, Data: []byte{0xff}, Log: "<\"é>", GasUsed: 1 << 60, Events: []abci.Event{transfer, {}},
		}},
	}}} {
		want, err := cmtjson.Marshal(stock)
		require.NoError(t, err)
		got, err := cmtjson.Marshal(OfSearch(stock))
		require.NoError(t, err)
		require.Equal(t, string(want), string(got))
	}
}
