package results

import (
	"encoding/json"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtbytes "github.com/cometbft/cometbft/libs/bytes"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// Search stands in for [coretypes.ResultTxSearch], in CometBFT's own JSON encoder.
type Search struct {
	Txs        []found `json:"txs"`
	TotalCount int     `json:"total_count"`
}

type found struct {
	Hash     cmtbytes.HexBytes `json:"hash"`
	Height   int64             `json:"height"`
	Index    uint32            `json:"index"`
	TxResult result            `json:"tx_result"`
	Tx       cmttypes.Tx       `json:"tx"`
	Proof    cmttypes.TxProof  `json:"proof,omitempty"`
}

type result struct{ stock *abci.ExecTxResult }

func (r result) MarshalJSON() ([]byte, error) { return json.Marshal(plainTx(r.stock)) }

// OfSearch wraps CometBFT's answer.
func OfSearch(r *coretypes.ResultTxSearch) *Search {
	return &Search{TotalCount: r.TotalCount, Txs: each(r.Txs, func(t *coretypes.ResultTx) found {
		return found{t.Hash, t.Height, t.Index, result{&t.TxResult}, t.Tx, t.Proof}
	})}
}
