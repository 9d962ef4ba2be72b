package main

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtquery "github.com/cometbft/cometbft/libs/pubsub/query"
	rpcclient "github.com/cometbft/cometbft/rpc/client"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	vmtypes "github.com/cosmos/evm/x/vm/types"
	"github.com/ethereum/go-ethereum/common/lru"
)

// failuresShown is for changeover. It is the JSON-RPC server's client of the node.
// A transaction that fails outside the EVM has used its nonce and paid its fee, yet cosmos/evm passes it over or cannot read its block.
// This gives the server such a result in the one form that makes a receipt with status 0. Nothing that is stored changes.
type failuresShown struct {
	rpcclient.Client
	// recent is by height. The server searches once for each transaction of a block.
	recent *lru.Cache[int64, []*abci.ExecTxResult]
}

func showFailures(node rpcclient.Client) failuresShown {
	const recentBlocks = 16
	return failuresShown{node, lru.NewCache[int64, []*abci.ExecTxResult](recentBlocks)}
}

func (f failuresShown) BlockResults(ctx context.Context, height *int64) (*coretypes.ResultBlockResults, error) {
	stored, err := f.Client.BlockResults(ctx, height)
	if err != nil || !slices.ContainsFunc(stored.TxsResults, failedOutsideEVM) {
		return stored, err
	}
	shown, next := *stored, uint64(0)
	shown.TxsResults = make([]*abci.ExecTxResult, len(stored.TxsResults))
	for i, result := range stored.TxsResults {
		if shown.TxsResults[i], err = shownAt(next, *result); err != nil {
			return nil, err
		}
		next += ethereumTxsIn(result)
	}
	return &shown, nil
}

func (f failuresShown) TxSearch(ctx context.Context, query string, prove bool, page, perPage *int, order string) (*coretypes.ResultTxSearch, error) {
	if strings.Contains(query, vmtypes.EventTypeEthereumTx+"."+vmtypes.AttributeKeyTxIndex) {
		return nil, errors.New("the stored positions leave failed transactions out") // so the server counts through the block
	}
	stored, err := f.Client.TxSearch(ctx, query, prove, page, perPage, order)
	if err != nil {
		return nil, err
	}
	shown := &coretypes.ResultTxSearch{TotalCount: stored.TotalCount}
	for _, found := range stored.Txs {
		tx := *found
		if tx.TxResult, err = f.result(ctx, tx.Height, tx.Index); err != nil {
			return nil, err
		}
		shown.Txs = append(shown.Txs, &tx)
	}
	return shown, nil
}

// Subscribe counts a block's transactions as they pass, since the node may discard its results.
// So it listens to all of them, where the server's query leaves failures out.
func (f failuresShown) Subscribe(ctx context.Context, subscriber, query string, capacity ...int) (<-chan coretypes.ResultEvent, error) {
	everyTx := cmttypes.EventQueryTx.String()
	wanted, err := cmtquery.New(query)
	if err != nil || !strings.Contains(wanted.String(), everyTx) {
		return f.Client.Subscribe(ctx, subscriber, query, capacity...)
	}
	events, err := f.Client.Subscribe(ctx, subscriber, everyTx, capacity...)
	if err != nil {
		return nil, err
	}
	shown := make(chan coretypes.ResultEvent)
	go func() {
		defer close(shown)
		next, counting := uint64(0), false
		for event := range events {
			tx := event.Data.(cmttypes.EventDataTx)
			if tx.Index == 0 {
				next, counting = 0, true
			} else if !counting {
				continue // its block was committed before the subscription began
			}
			first := next
			next += ethereumTxsIn(&tx.Result)
			if matches, _ := wanted.Matches(event.Events); !matches {
				continue
			}
			if result, err := shownAt(first, tx.Result); err == nil { // or else the server cannot read its logs either
				tx.Result = *result
			}
			shown <- coretypes.ResultEvent{Query: query, Data: tx, Events: event.Events}
		}
	}()
	return shown, nil
}

func (f failuresShown) result(ctx context.Context, height int64, index uint32) (abci.ExecTxResult, error) {
	results, ok := f.recent.Get(height)
	if !ok {
		block, err := f.BlockResults(ctx, &height)
		if err != nil {
			return abci.ExecTxResult{}, err
		}
		results = block.TxsResults
		f.recent.Add(height, results)
	}
	return *results[index], nil
}

func failedOutsideEVM(result *abci.ExecTxResult) bool {
	return result.IsErr() && ethereumTxsIn(result) > 0
}

// ethereumTxsIn counts those that passed the ante handler, whose event has only a hash and a position.
func ethereumTxsIn(result *abci.ExecTxResult) (count uint64) {
	for _, event := range result.Events {
		if event.Type == vmtypes.EventTypeEthereumTx && len(event.Attributes) == 2 {
			count++
		}
	}
	return count
}

// shownAt returns a copy of a result, whose Ethereum transactions are numbered from first.
func shownAt(first uint64, result abci.ExecTxResult) (*abci.ExecTxResult, error) {
	count := ethereumTxsIn(&result)
	if count == 0 {
		return &result, nil
	}
	responses, err := vmtypes.DecodeTxResponses(result.Data)
	if err != nil {
		return nil, err
	}
	if result.IsErr() {
		result.Log = expectedFailure
		responses = slices.Repeat([]*vmtypes.MsgEthereumTxResponse{{}}, int(count))
	}
	var data sdk.TxMsgData
	for i, response := range responses {
		for _, log := range response.Logs {
			log.TxIndex = first + uint64(i)
		}
		packed, err := codectypes.NewAnyWithValue(response)
		if err != nil {
			return nil, err
		}
		data.MsgResponses = append(data.MsgResponses, packed)
	}
	result.Events = renumbered(result.Events, first, count)
	result.Data, err = data.Marshal()
	return &result, err
}

// renumbered takes the ante handler's event for each transaction, and then the EVM's for each.
func renumbered(events []abci.Event, first, count uint64) []abci.Event {
	events = slices.Clone(events)
	var seen uint64
	for i, event := range events {
		if event.Type != vmtypes.EventTypeEthereumTx {
			continue
		}
		events[i].Attributes = slices.Clone(event.Attributes)
		for j, attribute := range event.Attributes {
			if attribute.Key == vmtypes.AttributeKeyTxIndex {
				events[i].Attributes[j].Value = strconv.FormatUint(first+seen%count, 10)
			}
		}
		seen++
	}
	return events
}
