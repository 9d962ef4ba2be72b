package observer

import (
	"context"
	"encoding/json"
	"errors"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/jsonrpc"
)

// stock is a small part of an answer, which is left to CometBFT's decoder. That is too slow for transactions and their results.
type stock[T any] struct{ value T }

var _ json.Unmarshaler = (*stock[int])(nil)

func (s *stock[T]) UnmarshalJSON(text []byte) error { return cmtjson.Unmarshal(text, &s.value) }

func atHeight(height int64) jsonrpc.Params {
	return jsonrpc.Params{"height": strconv.FormatInt(height, 10)}
}

func (n *node) block(ctx context.Context, height int64) (*cmttypes.Block, error) {
	var answer struct {
		Block *struct {
			Header     stock[cmttypes.Header]
			Data       struct{ Txs [][]byte }
			Evidence   stock[cmttypes.EvidenceData]
			LastCommit stock[*cmttypes.Commit] `json:"last_commit"`
		}
	}
	if _, err := n.calls.Call(ctx, "block", atHeight(height), &answer); err != nil {
		return nil, err
	}
	b := answer.Block
	if b == nil {
		return nil, errors.New("empty answer")
	}
	return &cmttypes.Block{Header: b.Header.value, Data: cmttypes.Data{Txs: cmttypes.ToTxs(b.Data.Txs)}, Evidence: b.Evidence.value, LastCommit: b.LastCommit.value}, nil
}

// outcome is a block's results as the record keeps them, and what the observer itself must know of them.
type outcome struct {
	encoded   []byte
	newPhase  bool     // a changeover has entered one
	consumers []string // that a hub has created
}

type txResult struct {
	Code      uint32  `json:"code"`
	Data      []byte  `json:"data"`
	Log       string  `json:"log"`
	Info      string  `json:"info"`
	GasWanted int64   `json:"gas_wanted,string"`
	GasUsed   int64   `json:"gas_used,string"`
	Events    []event `json:"events"`
	Codespace string  `json:"codespace"`
}

// An event is CometBFT's, without the method by which its attributes decode themselves.
type event struct {
	Type       string      `json:"type"`
	Attributes []attribute `json:"attributes"`
}

type attribute abci.EventAttribute

func stockEvents(events []event) []abci.Event {
	var count int
	for _, e := range events {
		count += len(e.Attributes)
	}
	converted, attributes := make([]abci.Event, len(events)), make([]abci.EventAttribute, 0, count)
	for i, e := range events {
		for _, a := range e.Attributes {
			attributes = append(attributes, abci.EventAttribute(a))
		}
		converted[i], attributes = abci.Event{Type: e.Type, Attributes: attributes}, attributes[len(attributes):]
	}
	return converted
}

func (n *node) results(ctx context.Context, height int64) (o outcome, err error) {
	var answer struct {
		Txs        []txResult                       `json:"txs_results"`
		Events     []event                          `json:"finalize_block_events"`
		Validators stock[[]abci.ValidatorUpdate]    `json:"validator_updates"`
		Params     stock[*cmtproto.ConsensusParams] `json:"consensus_param_updates"`
		AppHash    []byte                           `json:"app_hash"`
	}
	_, err = n.calls.Borrow(ctx, "block_results", atHeight(height), &answer, func() (err error) {
		results := &coretypes.ResultBlockResults{
			TxsResults: make([]*abci.ExecTxResult, len(answer.Txs)), FinalizeBlockEvents: stockEvents(answer.Events),
			ValidatorUpdates: answer.Validators.value, ConsensusParamUpdates: answer.Params.value, AppHash: answer.AppHash,
		}
		for i, r := range answer.Txs {
			results.TxsResults[i] = &abci.ExecTxResult{
				Code: r.Code, Data: r.Data, Log: r.Log, Info: r.Info, GasWanted: r.GasWanted, GasUsed: r.GasUsed, Events: stockEvents(r.Events), Codespace: r.Codespace,
			}
			for _, event := range results.TxsResults[i].Events {
				if event.Type == "create_consumer" {
					o.consumers = append(o.consumers, strings.Clone(history.Attribute(event, "consumer_id")))
				}
			}
		}
		for _, event := range answer.Events {
			o.newPhase = o.newPhase || event.Type == "changeover.v1.EventPhase"
		}
		o.encoded, err = record.EncodeResults(results)
		return err
	})
	return o, err
}
