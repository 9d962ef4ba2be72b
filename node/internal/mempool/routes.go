package mempool

import (
	"context"
	"errors"
	"fmt"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/rpc"
	"example.org/changeover/node/internal/tip"
)

var modes = map[string]Mode{"broadcast_tx_sync": Sync, "broadcast_tx_async": Async, "broadcast_tx_commit": Commit}

// Serve takes over the RPC's broadcasts, however they are called.
func (f *Front) Serve(routes *rpc.Routes) {
	for method, mode := range modes {
		if mode == Commit {
			routes.Stock[method] = route[*coretypes.ResultBroadcastTxCommit](f, mode)
		} else {
			routes.Stock[method] = route[*coretypes.ResultBroadcastTx](f, mode)
		}
	}
	routes.Shortcuts = append(routes.Shortcuts, f.answerCalls)
}

func route[Result any](f *Front, mode Mode) *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (Result, error) {
		answer, err := f.beginCalls(call.Context(), []Request{{Tx: tx, Mode: mode}})[0]()
		result, _ := answer.(Result)
		return result, err
	}, "tx")
}

// answerCalls is an [rpc.Shortcut] for a request that has only well-formed broadcasts. They all wait for the same sync, or block.
func (f *Front) answerCalls(ctx context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
	requests := make([]Request, len(calls))
	for i, call := range calls {
		var known, hasty bool
		r := &requests[i]
		if r.Mode, known = modes[call.Method]; !known || !rpc.Params(call, "tx,hasty", &r.Tx, &hasty) && !rpc.Params(call, "tx", &r.Tx) {
			return nil
		} else if hasty && r.Mode == Sync {
			r.Mode = Hasty
		}
	}
	for i, finish := range f.beginCalls(ctx, requests) {
		result, err := finish()
		answers = append(answers, rpc.Answer(calls[i], result, err))
	}
	return answers
}

// beginCalls admits one request's transactions in order. Each result must be waited for.
func (f *Front) beginCalls(ctx context.Context, requests []Request) (results []func() (any, error)) {
	since, full, patient := time.Now(), f.Waiters.Full(ctx), !f.Waiters.Crowded(ctx)
	defer f.Waiters.Enter(ctx)()
	txs := make(cmttypes.Txs, len(requests))
	for i, r := range requests {
		txs[i] = r.Tx
	}
	var demoted time.Time
	for i, r := range requests {
		if full {
			results = append(results, func() (any, error) { return nil, errTooManyWaiters })
			continue
		}
		r.From, r.Since, r.Demoted, r.Patient = rpc.ClientOf(ctx), since, demoted, patient && r.Mode != Async
		r.Rest, r.FullBatch = txs[i+1:], len(requests) >= max(2, f.FullBatch)
		await, refusal := f.begin(ctx, r)
		patient = patient && refusal == nil // one that was turned away may be the predecessor of a later one

		if errors.As(refusal, new(Refusal)) { // junk costs its sender nothing, so it keeps no place in line
			demoted = time.Now()
		}
		results = append(results, func() (any, error) {
			if refusal == nil {
				rpc.StepAside(ctx)
			}
			defer f.Waiters.Enter(ctx)()
			answer, err := await()
			switch {
			case err != nil:
				return nil, err
			case r.Mode != Commit:
				return answer.brief(r.Tx), nil
			case answer.Run == nil:
				return &coretypes.ResultBroadcastTxCommit{CheckTx: answer.Check, Hash: r.Tx.Hash()}, nil
			}
			answer.Check.GasWanted = answer.Run.Result.GasWanted
			return &coretypes.ResultBroadcastTxCommit{CheckTx: answer.Check, TxResult: answer.Run.Result, Hash: r.Tx.Hash(), Height: answer.Run.Height}, nil
		})
	}
	return results
}

func (a *Answer) brief(tx cmttypes.Tx) *coretypes.ResultBroadcastTx {
	return &coretypes.ResultBroadcastTx{Code: a.Check.Code, Codespace: a.Check.Codespace, Log: a.Check.Log, Data: a.Check.Data, Hash: tx.Hash()}
}

// ServeChecks takes over check_tx, which is a question and keeps nothing. So its code says only what the latest state makes of a transaction.
func (f *Front) ServeChecks(routes *rpc.Routes, check func(cmttypes.Tx) error) {
	routes.Stock["check_tx"] = rpcserver.NewRPCFunc(func(_ *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultCheckTx, error) {
		if err := f.Tip.Now().Require(tip.Current); err != nil {
			return nil, err
		}
		err := check(tx)
		switch refusal, refused := errors.AsType[Refusal](err); {
		case err == nil:
			return &coretypes.ResultCheckTx{}, nil
		case f.Tip.Now().Overdue || errors.Is(err, ErrClosed):
			return nil, fmt.Errorf("%w, or cut off: on this node's state, which may be old, %w", tip.ErrCatchingUp, err)
		case refused:
			return &coretypes.ResultCheckTx{ResponseCheckTx: *refusal.ResponseCheckTx}, nil
		default:
			return nil, err
		}
	}, "tx")
}
