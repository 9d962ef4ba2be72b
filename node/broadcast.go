package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpcserver "github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	pool "changeover/node/fast/mempool"
)

var (
	errUnshared = fmt.Errorf("%w, or cut off: too few validators are known to hold the transaction. "+
		"It is kept here and may still take effect; send the same bytes to another node too", ErrCatchingUp)
	errAdrift = fmt.Errorf("%w, or cut off: no block has come lately, and too few validators are known to be waiting too. "+
		"The transaction may still take effect; send the same bytes to another node", ErrCatchingUp)
)

// adriftAfter is how long a node may go without a block before it doubts that it is in touch with the chain.
const adriftAfter = 3 * time.Second

// broadcastRoute is broadcast_tx_sync, but for not saying yes until a third of the power holds the
// transaction, or a block does, so that no quorum can go on without it. All the calls of a batch wait together.
func (f *follower) broadcastRoute() *rpcserver.RPCFunc {
	return rpcserver.NewRPCFunc(func(call *rpctypes.Context, tx cmttypes.Tx) (*coretypes.ResultBroadcastTx, error) {
		if err := f.admitTx(); err != nil {
			return nil, err
		}
		reply, held := call.Context().Value(heldReplyKey{}).(*heldReply)
		if !held { // on a websocket
			reply = &heldReply{asked: time.Now()}
		}
		verdict, err := verdictOf(f.pool.SubmitSince(tx, reply.asked, func() { endTurn(call.Context()) }))
		if err == nil && verdict.IsOK() || errors.Is(err, mempool.ErrTxInCache) {
			admitted, logged := time.Now(), f.pool.SyncLog()
			confirm := func() error { return f.awaitShared(pool.IDOf(tx), admitted, logged) }
			if held {
				reply.waits = append(reply.waits, callWait{call.JSONReq, confirm})
			} else if err := confirm(); err != nil {
				return nil, err
			}
		} else if err == nil && f.adrift() {
			return nil, errAdrift // told that its sequence was wrong, a wallet would sign again
		}
		if err != nil {
			return nil, err
		}
		return &coretypes.ResultBroadcastTx{Code: verdict.Code, Codespace: verdict.Codespace, Log: verdict.Log, Hash: tx.Hash()}, nil
	}, "tx")
}

func (f *follower) awaitShared(id pool.ID, since time.Time, logged <-chan struct{}) error {
	alone := f.comet.P2P.PersistentPeers == "" && f.comet.P2P.Seeds == "" && f.cmt.Switch().Peers().Size() == 0
	ctx, cancel := context.WithDeadline(context.Background(), since.Add(f.config.ShareWait))
	defer cancel()
	if !alone && f.config.ShareWait > 0 && f.comet.Mempool.Broadcast && !f.gossip.AwaitSafe(ctx, id) {
		return errUnshared
	}
	select { // every holder may lose power at once
	case <-logged:
	case <-ctx.Done(): // a disk that fails refuses no client
	}
	return nil
}

// adrift reports whether the chain may have gone on without this node and its neighbours. Its state may then be old.
func (f *follower) adrift() bool {
	return time.Since(f.app.progress().Committed) > adriftAfter && !f.stall.Explains(f.view())
}

// heldReply is a reply that is not written until some waits are over. One that fails puts its error
// in the place of its call's answer.
type heldReply struct {
	http.ResponseWriter
	request context.Context
	asked   time.Time
	waits   []callWait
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
