package daemon

import (
	"context"
	"sync"
	"sync/atomic"

	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/ready"
	"example.org/changeover/x/changeover/types"
)

// An application gets heartbeats past a backlog, with no change to CometBFT. Its mempool turns everything away
// once it is full, so a [room] keeps it from filling. It is first come, first served, so a [ready.Lane] proposes them first.
type application struct {
	servertypes.Application
	lane  *ready.Lane
	room  *room
	watch *ready.Watch
	// syncing is set from the start of a state sync until the next commit. The SDK would check a transaction on the empty state, and call it invalid.
	syncing *atomic.Bool
}

func newApplication(app servertypes.Application, config *cmtconfig.Config, watch *ready.Watch) application {
	lane := ready.NewLane(server.NewCometABCIWrapper(app))
	lane.Shared = true
	a := application{app, lane, newRoom(config.Mempool), watch, new(atomic.Bool)}
	a.syncing.Store(config.StateSync.Enable && app.CommitMultiStore().LastCommitID().Version == 0)
	return a
}

func (a application) CheckTx(req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.syncing.Load() {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrInvalidHeight.Wrap("the node has no state yet"), 0, 0, nil, false), nil
	}
	isHeartbeat := types.IsHeartbeatTx(req.Tx)
	if !isHeartbeat && req.Type == abci.CheckTxType_New && !a.room.admits(req.Tx) {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrMempoolIsFull, 0, 0, nil, false), nil // as the SDK's client words CometBFT's refusal
	}
	res, err := a.lane.CheckTx(context.Background(), req)
	if err == nil && res.IsOK() {
		a.room.count(req.Tx, isHeartbeat)
	}
	return res, err
}

func (a application) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	if req.Path == ready.RoomQuery && a.room.most != (size{}) {
		return &abci.ResponseQuery{}, nil
	}
	return a.Application.Query(ctx, req)
}

func (a application) PrepareProposal(req *abci.RequestPrepareProposal) (*abci.ResponsePrepareProposal, error) {
	return a.lane.PrepareProposal(context.Background(), req)
}

func (a application) FinalizeBlock(req *abci.RequestFinalizeBlock) (*abci.ResponseFinalizeBlock, error) {
	res, err := a.lane.FinalizeBlock(context.Background(), req)
	if err == nil {
		a.watch.Executed(req.Txs, res.TxResults)
	}
	return res, err
}

func (a application) Commit() (*abci.ResponseCommit, error) {
	res, err := a.lane.Commit(context.Background(), &abci.RequestCommit{})
	a.syncing.Store(false)
	a.room.recount(func() bool { return ready.PlanIsPending(a.lane) })
	return res, err
}

const (
	// The room is for so many heartbeats, which is several from each validator of two large sets, or else a fifth of the mempool.
	heartbeatsOfRoom, heartbeatBytes, mostShare = 500, 1000, 5
	// With no plan, it is kept for so many blocks after a heartbeat: the chain also asks them of validators that return, and of a source's newcomers.
	blocksOfRoom = 1000
)

// A room is the last part of CometBFT's mempool, which is kept for heartbeats while the chain wants them.
//
// It knows what the mempool holds by counting, since CometBFT shows it all again after each block. With recheck off it counts too few, and keeps no room.
type room struct {
	most size // for other transactions; zero if the mempool is not CometBFT's usual one

	mu         sync.Mutex
	held       size
	blocksLeft int
}

type size struct{ txs, bytes int64 }

func newRoom(config *cmtconfig.MempoolConfig) *room {
	if config.Type != cmtconfig.MempoolTypeFlood {
		return &room{}
	}
	txs, bytes := int64(config.Size), config.MaxTxsBytes
	return &room{most: size{txs - min(heartbeatsOfRoom, txs/mostShare), bytes - min(heartbeatsOfRoom*heartbeatBytes, bytes/mostShare)}}
}

func (r *room) admits(tx []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept := r.blocksLeft > 0 && r.most != size{}
	fits := r.held.txs < r.most.txs && r.held.bytes+int64(len(tx)) <= r.most.bytes
	return !kept || fits || r.held.txs == 0
}

func (r *room) count(tx []byte, isHeartbeat bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.held = (size{r.held.txs + 1, r.held.bytes + int64(len(tx))}); isHeartbeat {
		r.blocksLeft = blocksOfRoom
	}
}

// recount comes after a commit. It asks whether a plan is pending only if the mempool was half full, which spares a quiet chain the query.
func (r *room) recount(planIsPending func() bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	filling := 2*r.held.txs > r.most.txs || 2*r.held.bytes > r.most.bytes
	if r.held, r.blocksLeft = (size{}), max(r.blocksLeft-1, 0); r.blocksLeft == 0 && filling && planIsPending() {
		r.blocksLeft = blocksOfRoom
	}
}
