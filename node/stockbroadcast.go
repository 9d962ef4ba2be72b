package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/mempool"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	rpctypes "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/fair"
	"example.org/changeover/node/internal/rpc"
)

const (
	// listPatience is how long a client waits to be the next for room in a full mempool, and roomPatience how long
	// in all for that room. They are short, since one that asks again keeps its place.
	listPatience, roomPatience = 1500 * time.Millisecond, 4 * time.Second
	lookForRoomEvery           = 5 * time.Millisecond
	// turnPatience is less than the 10 s after which clients commonly give up, and ask again behind their own first request.
	turnPatience = 8 * time.Second
)

var errTooBusy = fmt.Errorf("%w with its clients: too many are waiting, so this node has not looked at the transaction", ErrCatchingUp)

// A door lets one client's request at a time into the admission queue, so that a crowd of them does not hold up the peers.
//
// A request's transactions go through together. An account can have only one request
// under way, so if each went to the back, a busy account would get one in for every idle one's.
type door struct {
	turns *fair.Turns
	list  *waitingList // comes first, while the mempool is full
}

// doors keep a crowd of wallets from holding up relays: a handoff depends on those of the couriers, and packets expire.
type doors struct {
	wallets, relayers door
	limits            *cmtconfig.MempoolConfig
}

func newDoors(config *cmtconfig.Config, admitted func(cmttypes.TxKey) bool) doors {
	newDoor := func() door { return door{oneAtATime(), newWaitingList(config.RPC.MaxRequestBatchSize, admitted)} }
	return doors{newDoor(), newDoor(), config.Mempool}
}

// of goes by a transaction's looks. One that only pretends gains a share of the relayers' door, and no more.
func (d doors) of(txs cmttypes.Txs) door {
	if len(txs) == 1 && bytes.Contains(txs[0], []byte("/ibc.core.")) {
		return d.relayers
	}
	return d.wallets
}

// CheckTx is for a broadcast that CometBFT's own handlers serve. They do not say whose it is.
func (m *stockMempool) CheckTx(tx cmttypes.Tx, callback func(*abci.ResponseCheckTx), _ mempool.TxInfo) error {
	outcome := m.broadcast(context.Background(), cmttypes.Txs{tx})[0]
	if outcome.err == nil && callback != nil {
		callback(outcome.verdict)
	}
	return outcome.err
}

// answerBroadcasts is an [rpc.Shortcut]. It answers as CometBFT would.
func (m *stockMempool) answerBroadcasts(ctx context.Context, calls []rpctypes.RPCRequest) (answers []rpctypes.RPCResponse) {
	txs := make(cmttypes.Txs, len(calls))
	for i, call := range calls {
		if call.Method != "broadcast_tx_sync" || !rpc.Params(call, "tx", &txs[i]) {
			return nil
		}
	}
	for i, outcome := range m.broadcast(ctx, txs) {
		v := outcome.verdict
		result := &coretypes.ResultBroadcastTx{Code: v.GetCode(), Data: v.GetData(), Log: v.GetLog(), Codespace: v.GetCodespace(), Hash: txs[i].Hash()}
		answers = append(answers, rpc.Answer(calls[i], result, outcome.err))
	}
	return answers
}

// A judgement has the application's verdict, or else the reason that there is none.
type judgement struct {
	verdict *abci.ResponseCheckTx
	err     error
}

// broadcast judges each of a request's transactions, but none until the node has once caught up.
func (m *stockMempool) broadcast(ctx context.Context, txs cmttypes.Txs) (judged []judgement) {
	refuseTheRest := func(err error) []judgement {
		return append(judged, slices.Repeat([]judgement{{err: err}}, len(txs)-len(judged))...)
	}
	if behind := m.behind(); behind != nil && !m.arrived.Load() {
		return refuseTheRest(behind)
	}
	var from fair.Client
	if conn := fair.ConnOf(ctx); conn != nil {
		from = conn.Client()
	}
	door, asked, admitted := m.doors.of(txs), time.Now(), 0

	var place *application // nil unless it may wait for room
	leaveList := func() {
		if place != nil {
			place.leave(admitted)
			place = nil
		}
	}
	defer leaveList()
	if m.isShortOfRoom(txs[0], door.list) {
		if judged = slices.Repeat([]judgement{{err: mempool.ErrTxInCache}}, m.heldAlready(txs)); len(judged) == len(txs) {
			return judged
		}
		place = door.list.apply(from, txs)
		if !m.awaitCall(ctx, place) {
			return refuseTheRest(m.errFull())
		}
	}

	patient, cancel := context.WithDeadline(ctx, asked.Add(turnPatience))
	defer cancel()
	endTurn, err := door.turns.Await(patient, from)
	if err != nil {
		return refuseTheRest(errTooBusy)
	}
	defer endTurn()
	for len(judged) < len(txs) && ctx.Err() == nil {
		verdict, err := m.judge(txs[len(judged)])
		switch full := errors.As(err, new(mempool.ErrMempoolIsFull)); {
		case full && place != nil && time.Since(asked) < roomPatience:
			wait.Sleep(ctx, lookForRoomEvery)
			continue
		case full: // the rest may depend on this one
			return refuseTheRest(err)
		case err == nil && verdict.IsOK():
			admitted++
		case !errors.Is(err, mempool.ErrTxInCache): // the list is not shared by address, so nothing that is worthless may hold it
			leaveList()
		}
		judged = append(judged, judgement{verdict, err})
	}
	return refuseTheRest(ctx.Err())
}

// heldAlready counts the first transactions that are in the mempool. They need no room, but CometBFT
// says only that it is full, and a client then cannot tell a node that has its payment from one that has lost it.
func (m *stockMempool) heldAlready(txs cmttypes.Txs) (n int) {
	if !m.admitted.has(txs[0].Key()) {
		return 0
	}
	defer m.admissionQueue.query()()
	held := m.ReapMaxTxs(-1)
	for n < len(txs) && held.Index(txs[n]) >= 0 {
		n++
	}
	return n
}

// awaitCall does not wait if too many of the RPC's connections are doing so.
func (m *stockMempool) awaitCall(ctx context.Context, place *application) bool {
	if m.host.Waiters.Full(ctx) {
		return false
	}
	defer m.host.Waiters.Enter(ctx)()
	return place.await(ctx, listPatience)
}

// isShortOfRoom is also true of room that others are waiting for, unless there is plenty. So a flood that keeps the list busy cannot keep the mempool empty.
func (m *stockMempool) isShortOfRoom(tx cmttypes.Tx, list *waitingList) bool {
	count, size := m.doors.limits.Size, m.doors.limits.MaxTxsBytes
	if !list.isEmpty() {
		count, size = count/2, size/2
	}
	// One that is too large will never fit, and is to be told so at once.
	return len(tx) <= m.doors.limits.MaxTxBytes && (m.Size() >= count || m.SizeBytes()+int64(len(tx)) > size)
}

func (m *stockMempool) errFull() error {
	limits := m.doors.limits
	return mempool.ErrMempoolIsFull{NumTxs: m.Size(), MaxTxs: limits.Size, TxsBytes: m.SizeBytes(), MaxTxsBytes: limits.MaxTxsBytes}
}

// judge takes a client's transaction as a stock node does, even while it is cut off. But it gives no refusal that rests on a state that may be old.
func (m *stockMempool) judge(tx cmttypes.Tx) (verdict *abci.ResponseCheckTx, err error) {
	if !m.admitted.has(tx.Key()) { // one that is sent again does not reach the application
		defer m.admissionQueue.transaction()()
	}
	// An application in the same process gives its verdict at once.
	if err := m.Mempool.CheckTx(tx, func(res *abci.ResponseCheckTx) { verdict = res }, mempool.TxInfo{}); err != nil {
		return nil, err
	}
	if verdict.IsErr() && (m.behind() != nil || m.host.BlockIsOverdue()) {
		return nil, fmt.Errorf("%w, or cut off, so this node has not kept the transaction: on its state, which may be old, %s", ErrCatchingUp, verdict.Log)
	}
	return verdict, nil
}
