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

func newBlock(results ...*abci.ExecTxResult) cmttypes.EventDataNewBlock {
	return cmttypes.EventDataNewBlock{
		Block:               cmttypes.MakeBlock(7, slices.Repeat([]cmttypes.Tx{make([]byte, 319)}, len(results)), &cmttypes.Commit{}, nil),
		ResultFinalizeBlock: abci.ResponseFinalizeBlock{Events: []abci.Event{{}, transfer}, TxResults: results, AppHash: []byte{1}},
	}
}

func TestAnEventIsSpeltAsCometBFTs(t *testing.T) {
	odd := abci.ExecTxResult{Code: 3, Log: `<"events":[{}]>`, GasUsed: 5, Codespace: "sdk", Events: []abci.Event{
		transfer, {}, {Type: "é"}, {Type: "a", Attributes: []abci.EventAttribute{}}, {Attributes: []abci.EventAttribute{{}}},
		{Type: "<", Attributes: []abci.EventAttribute{{}, {Value: "\"&\u2028\xff"}}},
	}}
	for _, data := range []cmttypes.TMEventData{
		cmttypes.EventDataTx{}, cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 7, Index: 1, Tx: []byte("tx"), Result: odd}},
		newBlock(), newBlock(&odd, &abci.ExecTxResult{}, &abci.ExecTxResult{Data: []byte{}}), cmttypes.EventDataNewBlockHeader{},
	} {
		for _, events := range []map[string][]string{{}, {"<a>.b": {"1", `"`}}, {"a.b": {"1"}, "c.d": {""}}} {
			want, err := cmtjson.Marshal(&coretypes.ResultEvent{Data: data, Events: events})
			require.NoError(t, err)
			rest, err := EncodeEvent(data, events)
			require.NoError(t, err)
			got := `{"query":""` + string(rest)
			if require.JSONEq(t, string(want), got); len(events) < 2 {
				require.Equal(t, string(want), got)
			}
		}
	}
}

func BenchmarkWatchingAThousandPayments(b *testing.B) {
	payment := &abci.ExecTxResult{Data: make([]byte, 44), GasWanted: 400_000, GasUsed: 88_209, Events: slices.Repeat([]abci.Event{transfer}, 12)}
	block := newBlock(slices.Repeat([]*abci.ExecTxResult{payment}, 1000)...)
	stored, _ := block.ResultFinalizeBlock.Marshal()
	tx := cmttypes.EventDataTx{TxResult: abci.TxResult{Result: *payment}}
	for name, encode := range map[string]func() ([]byte, error){
		"block/stock": func() ([]byte, error) { return cmtjson.Marshal(&coretypes.ResultBlock{Block: block.Block}) },
		"block/ours":  func() ([]byte, error) { return EncodeBlock(&coretypes.ResultBlock{Block: block.Block}) },
		"block_results/decoded": func() ([]byte, error) {
			var r abci.ResponseFinalizeBlock
			_ = r.Unmarshal(stored)
			return cmtjson.Marshal(&Block{TxsResults: r.TxResults})
		},
		"block_results/ours": func() ([]byte, error) { return EncodeStored(7, stored) },
		"NewBlock/stock":     func() ([]byte, error) { return cmtjson.Marshal(block) },
		"NewBlock/ours":      func() ([]byte, error) { return EncodeEvent(block, nil) },
		"one Tx/stock":       func() ([]byte, error) { return cmtjson.Marshal(tx) },
		"one Tx/ours":        func() ([]byte, error) { return EncodeEvent(tx, nil) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := encode()
				require.NoError(b, err)
			}
		})
	}
}
