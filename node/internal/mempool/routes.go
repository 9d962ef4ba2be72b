package mempool

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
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
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (result Result, _ error) {
		ctx, seat, end := f.receive(call.Context())
		defer end()
		b := &f.beginCalls(ctx, []Request{{Tx: tx, Mode: mode, Seat: seat}})[0]
		answer, err := b.answerCall(ctx)
		if err == nil {
			result, _ = answer.result(b.Request).(Result)
		}
		return result, err
	}, "tx")
}

// answerCalls is an [rpc.Shortcut] for a request that has only well-formed broadcasts. They all wait for the same block.
func (f *Front) answerCalls(ctx context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
	requests := make([]Request, len(calls))
	for i, call := range calls {
		var known, hasty bool
		r := &requests[i]
		if r.Mode, known = modes[call.Method]; !known || !readParams(call, &r.Tx, &hasty) {
			return nil
		} else if hasty && r.Mode == Sync {
			r.Mode = Hasty
		}
	}
	ctx, seat, end := f.receive(ctx)
	for i := range requests {
		requests[i].Seat = seat
	}
	postponed := false
	defer func() {
		if !postponed {
			end()
		}
	}()
	broadcasts := f.beginCalls(ctx, requests)
	if postponed = broadcasts[0].answerLater(ctx, end, rpctypes.RPCRequest{ID: calls[0].ID}); postponed {
		return rpc.Later
	}
	answers = make([]rpctypes.RPCResponse, len(calls))
	for i, call := range calls {
		answers[i] = broadcasts[i].respond(ctx, call)
	}
	return answers
}

// answerLater reports whether it has taken over a call, and the ending of its request.
func (b *broadcast) answerLater(ctx context.Context, end func(), call rpctypes.RPCRequest) (postponed bool) {
	client, can := rpc.Postponable(ctx)
	return can && b.postpone(ctx, func(ran bool) {
		if !ran {
			client.AnswerBy(call, func() rpctypes.RPCResponse {
				defer end()
				return b.respond(ctx, call)
			})
			return
		}
		end()
		client.Answer(b.accepted(call))
		b.unanswered.Add(-1)
	})
}

func (b *broadcast) respond(ctx context.Context, call rpctypes.RPCRequest) rpctypes.RPCResponse {
	switch answer, err := b.answerCall(ctx); {
	case err != nil:
		return rpc.Answer(call, nil, err)
	case b.Mode != Commit && answer.Check.IsOK():
		return b.accepted(call)
	default:
		return rpc.Answer(call, answer.result(b.Request), nil)
	}
}

// readParams needs no JSON decoder for what nearly every client sends.
func readParams(call rpctypes.RPCRequest, tx *cmttypes.Tx, hasty *bool) bool {
	text, opened := bytes.CutPrefix(call.Params, []byte(`{"tx":"`))
	if text, closed := bytes.CutSuffix(text, []byte(`"}`)); opened && closed {
		if decoded, err := base64.StdEncoding.AppendDecode(nil, text); err == nil {
			*tx = decoded
			return true
		}
	}
	return rpc.Params(call, "tx,hasty", tx, hasty) || rpc.Params(call, "tx", tx)
}

func (b *broadcast) accepted(call rpctypes.RPCRequest) rpctypes.RPCResponse {
	return rpctypes.RPCResponse{JSONRPC: "2.0", ID: call.ID, Result: encodeAccepted(b.key)}
}

// encodeAccepted is CometBFT's encoding of code 0.
func encodeAccepted(key cmttypes.TxKey) []byte {
	const head, digits, tail = `{"code":0,"data":"","log":"","codespace":"","hash":"`, "0123456789ABCDEF", `"}`
	text := append(make([]byte, 0, len(head)+2*len(key)+len(tail)), head...)
	for _, b := range key {
		text = append(text, digits[b>>4], digits[b&15])
	}
	return append(text, tail...)
}

// beginCalls admits one request's transactions in the order that they were sent. Each answer must be waited for.
func (f *Front) beginCalls(ctx context.Context, requests []Request) []broadcast {
	since, crowded := time.Now(), !requests[0].isSeated() || fair.Crowded(ctx)
	patient, stepAside := !crowded && !rpc.FollowsAVainWait(ctx), func() { rpc.StepAside(ctx) }
	ctx, cancel := untilTooLate(ctx, since)
	defer cancel()
	broadcasts, txs := make([]broadcast, len(requests)), make(cmttypes.Txs, len(requests))
	for i, r := range requests {
		txs[i] = r.Tx
	}
	var renewed time.Time
	var closed error
	way := &passage{txs: txs, crowded: crowded}
	foreseer, _ := f.Backend.(Foreseer)
	for i, r := range requests {
		b := &broadcasts[i]
		if i > 0 {
			b.before = &broadcasts[i-1]
		}
		if i == 0 || r.Mode != b.before.Mode || f.stopping.Load() {
			closed = f.open(r.Mode)
		}
		r.From, r.Since, r.Renewed, r.Patient = rpc.ClientOf(ctx), since, renewed, patient && r.Mode != Async
		r.Rest = txs[i+1:]
		b.Front, b.Request, b.stepAside, b.passage = f, r, stepAside, way
		b.begin(ctx, closed)
		if b.refusal == nil {
			if foreseer != nil && len(r.Rest) > 1 { // only now, so that a batch that is turned away costs nothing
				foreseer.Foresee(r.Rest[1:])
				foreseer = nil
			}
			continue
		}
		patient = false // one that was turned away may be the predecessor of a later one

		if errors.As(b.refusal, new(Refusal)) { // junk costs its sender nothing, so it keeps no place in line
			renewed = time.Now()
		}
	}
	return broadcasts
}

func (b *broadcast) answerCall(ctx context.Context) (*Answer, error) {
	if b.refusal == nil {
		rpc.StepAside(ctx)
	}
	return b.answer(ctx)
}

func (a *Answer) result(r Request) any {
	switch {
	case r.Mode != Commit:
		return a.brief(r.Tx)
	case a.Run == nil:
		return &coretypes.ResultBroadcastTxCommit{CheckTx: a.Check, Hash: r.Tx.Hash()}
	}
	a.Check.GasWanted = a.Run.Result.GasWanted
	return &coretypes.ResultBroadcastTxCommit{CheckTx: a.Check, TxResult: a.Run.Result, Hash: r.Tx.Hash(), Height: a.Run.Height}
}

func (a *Answer) brief(tx cmttypes.Tx) *coretypes.ResultBroadcastTx {
	return &coretypes.ResultBroadcastTx{Code: a.Check.Code, Codespace: a.Check.Codespace, Log: a.Check.Log, Data: a.Check.Data, Hash: tx.Hash()}
}

// ServeChecks takes over check_tx, which is a question and keeps nothing. So its code says only what the latest state makes of a transaction.
func (f *Front) ServeChecks(routes *rpc.Routes, check func(context.Context, cmttypes.Tx) error) {
	routes.Stock["check_tx"] = rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultCheckTx, error) {
		if err := f.Tip.Now().Require(tip.Current); err != nil {
			return nil, err
		}
		gas, err := f.Ledger.gasWantedBy(tx), check(call.Context(), tx)
		switch refusal, refused := errors.AsType[Refusal](err); {
		case err == nil:
			return &coretypes.ResultCheckTx{ResponseCheckTx: abci.ResponseCheckTx{GasWanted: gas}}, nil
		case f.Tip.Now().Overdue || errors.Is(err, ErrClosed):
			return nil, fmt.Errorf("%w, or cut off: on this node's state, which may be old, %w", tip.ErrCatchingUp, err)
		case refused:
			refusal.GasWanted = gas
			return &coretypes.ResultCheckTx{ResponseCheckTx: *refusal.ResponseCheckTx}, nil
		default:
			return nil, err
		}
	}, "tx")
}
