// Package results encodes the answers to /block_results, /tx, /tx_search and /abci_query exactly as CometBFT does,
// at a small part of the cost. CometBFT takes each transaction's result through
// protobuf's reflection: half a second for a block of 1,500 payments, for every
// client that asks, and longer still to read.
package results

import (
	"encoding/json"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
)

// Block stands in for [coretypes.ResultBlockResults], in CometBFT's own JSON encoder and decoder.
type Block struct {
	Height                int64                     `json:"height"`
	TxsResults            txs                       `json:"txs_results"`
	FinalizeBlockEvents   []abci.Event              `json:"finalize_block_events"`
	ValidatorUpdates      []abci.ValidatorUpdate    `json:"validator_updates"`
	ConsensusParamUpdates *cmtproto.ConsensusParams `json:"consensus_param_updates"`
	AppHash               []byte                    `json:"app_hash"`
}

// Of wraps CometBFT's answer.
func Of(r *coretypes.ResultBlockResults) *Block {
	return &Block{r.Height, r.TxsResults, r.FinalizeBlockEvents, r.ValidatorUpdates, r.ConsensusParamUpdates, r.AppHash}
}

// Stock undoes Of.
func (b *Block) Stock() *coretypes.ResultBlockResults {
	return &coretypes.ResultBlockResults{
		Height: b.Height, TxsResults: b.TxsResults, FinalizeBlockEvents: b.FinalizeBlockEvents,
		ValidatorUpdates: b.ValidatorUpdates, ConsensusParamUpdates: b.ConsensusParamUpdates, AppHash: b.AppHash,
	}
}

type txs []*abci.ExecTxResult

// Tx is a transaction's result, for the standard decoder.
type Tx struct {
	Code      uint32  `json:"code"`
	Data      []byte  `json:"data"`
	Log       string  `json:"log"`
	Info      string  `json:"info"`
	GasWanted int64   `json:"gas_wanted,string"`
	GasUsed   int64   `json:"gas_used,string"`
	Events    []event `json:"events"`
	Codespace string  `json:"codespace"`
}

// EventList is a block's own events, for the standard decoder.
type EventList []event

// Stock is the events as CometBFT has them.
func (l EventList) Stock() []abci.Event { return each(l, stockEvent) }

type event struct {
	Type       string      `json:"type"`
	Attributes []attribute `json:"attributes"`
}

type attribute struct {
	Key   string `json:"key"`
	Value string `json:"value"`
	Index bool   `json:"index"`
}

func (t txs) MarshalJSON() ([]byte, error) { return t.spell(nil), nil }

func (t *txs) UnmarshalJSON(text []byte) error {
	var plain []Tx
	err := json.Unmarshal(text, &plain)
	*t = each(plain, Tx.Stock)
	return err
}

// Stock is the result as CometBFT has it.
func (r Tx) Stock() *abci.ExecTxResult {
	return &abci.ExecTxResult{
		Code: r.Code, Data: r.Data, Log: r.Log, Info: r.Info, GasWanted: r.GasWanted, GasUsed: r.GasUsed,
		Events: each(r.Events, stockEvent), Codespace: r.Codespace,
	}
}

func stockEvent(e event) abci.Event {
	return abci.Event{Type: e.Type, Attributes: each(e.Attributes, func(a attribute) abci.EventAttribute { return abci.EventAttribute(a) })}
}

// each never returns nil: protobuf's JSON has an empty list there.
func each[From, To any](items []From, convert func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
