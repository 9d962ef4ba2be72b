package daemon

import (
	"context"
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
	sends bool // a sender runs in this process
	// syncing is set from the start of a state sync until the next commit. The SDK would check a transaction on the empty state, and call it invalid.
	syncing *atomic.Bool
}

func newApplication(app servertypes.Application, config *cmtconfig.Config, watch *ready.Watch, sends bool) application {
	lane := ready.NewLane(server.NewCometABCIWrapper(app))
	lane.Shared = true
	a := application{app, lane, newRoom(config.Mempool), watch, sends, new(atomic.Bool)}
	a.syncing.Store(config.StateSync.Enable && app.CommitMultiStore().LastCommitID().Version == 0)
	return a
}

func (a application) CheckTx(req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
	if a.syncing.Load() {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrInvalidHeight.Wrap("the node has no state yet"), 0, 0, nil, false), nil
	}
	if req.Type == abci.CheckTxType_New && !a.room.admits(req.Tx) && !types.IsHeartbeatTx(req.Tx) {
		return sdkerrors.ResponseCheckTxWithEvents(sdkerrors.ErrMempoolIsFull, 0, 0, nil, false), nil // as the SDK's client words CometBFT's refusal
	}
	res, err := a.lane.CheckTx(context.Background(), req)
	if err == nil && res.IsOK() {
		a.room.count(req.Tx)
	}
	return res, err
}

func (a application) Query(ctx context.Context, req *abci.RequestQuery) (*abci.ResponseQuery, error) {
	switch {
	case req.Path == ready.RoomQuery && a.room.most != (size{}):
		return &abci.ResponseQuery{}, nil
	case req.Path == ready.SenderQuery && a.sends:
		return &abci.ResponseQuery{Value: []byte(a.watch.Verdict().Why)}, nil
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
	a.room.recount()
	return res, err
}
