package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	pool "changeover/node/fast/mempool"
)

// Those that begin with ErrCatchingUp tell a client that another node may do better. Only errUnshared is said of a transaction that was kept.
var (
	errUnshared = fmt.Errorf("%w, or cut off: too few validators are known to hold the transaction. "+
		"It is kept here and may still take effect; send the same bytes to another node too", ErrCatchingUp)
	errAdrift  = fmt.Errorf("%w, or cut off: no block has come lately, so this node cannot judge the transaction, and has not kept it", ErrCatchingUp)
	errCrowded = fmt.Errorf("%w, or cut off: too many clients are waiting for an answer, so this node has not kept the transaction", ErrCatchingUp)
)

// broadcastRoute is broadcast_tx_sync, but for not saying yes until a third of the power has the transaction
// on its disks, or a block has it, so that no quorum can go on without it. All the calls of a batch wait together.
//
// A wallet that is refused signs again. So a refusal comes before the transaction is kept, or else only after ShareWait.
func (f *follower) broadcastRoute() *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
		reply, held := call.Context().Value(heldReplyKey{}).(*heldReply)
		if !held { // on a websocket
			reply = &heldReply{asked: time.Now()}
		}
		verdict, err := f.judgeTx(call.Context(), tx, reply.asked, !reply.erred)
		if err != nil {
			reply.erred = true
			return nil, err
		}
		if confirm := func() error { return f.awaitShared(call.Context(), pool.IDOf(tx), reply.asked) }; verdict.IsOK() && held {
			reply.waits = append(reply.waits, callWait{call.JSONReq, confirm})
		} else if verdict.IsOK() {
			if err := confirm(); err != nil {
				return nil, err
			}
		}
		return &coretypes.ResultBroadcastTx{Code: verdict.Code, Codespace: verdict.Codespace, Log: verdict.Log, Hash: tx.Hash()}, nil
	}, "tx")
}

// judgeTx keeps a transaction if its verdict is good, and otherwise has shown it to nobody. If patient, it waits for a missing predecessor.
func (f *follower) judgeTx(ctx context.Context, tx cmttypes.Tx, asked time.Time, patient bool) (*abci.ResponseCheckTx, error) {
	if err := f.admitTx(); err != nil {
		return nil, err
	}
	if f.lobby.Full() {
		return nil, errCrowded
	}
	defer f.lobby.Enter()()
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if !patient {
		giveUp()
	}
	verdict, err := verdictOf(f.pool.SubmitSince(ctx, tx, asked, func() { endTurn(ctx) }))
	switch {
	case errors.Is(err, mempool.ErrTxInCache):
		return &abci.ResponseCheckTx{}, nil
	case errors.Is(err, pool.ErrAhead):
		return nil, fmt.Errorf("%w, or cut off: %w", ErrCatchingUp, err)
	case err == nil && verdict.IsErr() && f.blockIsOverdue(): // the state may be old
		return nil, errAdrift
	}
	return verdict, err
}

func (f *follower) awaitShared(ctx context.Context, id pool.ID, asked time.Time) error {
	if f.config.ShareWait == 0 {
		return nil
	}
	defer f.lobby.Enter()()
	ctx, cancel := context.WithDeadline(ctx, asked.Add(f.config.ShareWait))
	defer cancel()
	err := f.gossip.AwaitSafe(ctx, id)
	if err != nil && !errors.Is(err, pool.ErrDropped) {
		return errUnshared
	}
	return err
}

// heldReply is a reply that is not written until some waits are over. One that fails puts its error
// in the place of its call's answer.
type heldReply struct {
	http.ResponseWriter
	request context.Context
	asked   time.Time
	waits   []callWait
	erred   bool // for some call, which may be the predecessor of a later one
}

type callWait struct {
	call *rpctypes.RPCRequest // nil if it came as a URL
	wait func() error
}

type heldReplyKey struct{}

// holdReplies lets a handler's routes find their heldReply.
func holdReplies(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply := &heldReply{ResponseWriter: w, request: r.Context(), asked: time.Now()}
		next.ServeHTTP(reply, r.WithContext(context.WithValue(r.Context(), heldReplyKey{}, reply)))
	})
}

// Write is given the whole of a reply at once.
func (r *heldReply) Write(body []byte) (int, error) {
	endTurn(r.request)
	failed := map[any]error{}
	for _, w := range r.waits {
		if err := w.wait(); err != nil && w.call != nil {
			failed[w.call.ID] = err
		} else if err != nil {
			failed[rpctypes.JSONRPCIntID(-1)] = err
		}
	}
	if r.waits = nil; len(failed) == 0 {
		return r.ResponseWriter.Write(body)
	}
	answers := make([]rpctypes.RPCResponse, 1)
	var all any = &answers
	if body[0] != '[' {
		all = &answers[0]
	}
	if err := json.Unmarshal(body, all); err != nil {
		return 0, err
	}
	for i, answer := range answers {
		if err := failed[answer.ID]; err != nil {
			answers[i] = rpctypes.RPCInternalError(answer.ID, err)
		}
	}
	return len(body), json.NewEncoder(r.ResponseWriter).Encode(all)
}
