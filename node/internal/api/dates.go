package api

import (
	"cmp"
	"sync/atomic"

	"cosmossdk.io/core/header"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/querytime"
	"example.org/changeover/node/internal/storeseam"
)

// DateQueries gives every query the header of its block. header returns that of an old block, or nil. It comes after [API.RegisterServices].
func (a *API) DateQueries(app servertypes.Application, header func(height int64) *cmttypes.Header) error {
	built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp })
	if !ok {
		return nil
	}
	if err := a.dateCheckState(built.GetBaseApp()); err != nil {
		return err
	}
	return a.datePastQueries(built.GetBaseApp(), header)
}

// dateCheckState tells the application the height and time of its last block. From a start until its next commit
// BaseApp has neither, so CosmWasm would fail every query and simulation, and a vesting account would seem all locked.
// Only the SDK's own multistore makes up for that, and only in queries of a block that the node itself has executed.
func (a *API) dateCheckState(app *baseapp.BaseApp) error {
	last, err := a.env.StateStore.Load()
	if err != nil || last.LastBlockHeight == 0 {
		return err
	}
	state, err := cosmos.CheckState(app)
	if err != nil || state.Context().BlockHeight() != 0 { // the start has replayed a block
		return err
	}
	state.SetContext(state.Context().
		WithBlockHeader(cmtproto.Header{ChainID: last.ChainID, Height: last.LastBlockHeight, Time: last.LastBlockTime}).
		WithHeaderInfo(header.Info{ChainID: last.ChainID, Height: last.LastBlockHeight, Time: last.LastBlockTime}))
	return nil
}

// datePastQueries mends the header that BaseApp gives a query at a height, which is the newest block's with only the height changed.
func (a *API) datePastQueries(app *baseapp.BaseApp, headerAt func(int64) *cmttypes.Header) error {
	_, chunked := app.CommitMultiStore().(storeseam.Store)
	router := app.GRPCQueryRouter()
	fromState := querytime.FromState(router)
	var recent [8]atomic.Pointer[cmttypes.Header] // so that most queries need not read the disk
	return querytime.Install(router, func(query sdk.Context) *cmttypes.Header {
		height := query.BlockHeight()
		kept := &recent[uint64(height)%uint64(len(recent))]
		if header := kept.Load(); header != nil && header.Height == height {
			return header
		}
		if header := headerAt(height); header != nil {
			kept.Store(header)
			return header
		}
		switch {
		case !chunked && !query.BlockTime().IsZero(): // the SDK's store has the time of each height but one that it was restored or rolled back to
			return &cmttypes.Header{Time: query.BlockTime()}
		case height < a.tip.Last().Height:
			return &cmttypes.Header{Time: fromState(query)}
		}
		if state, err := a.env.StateStore.Load(); err == nil && state.LastBlockHeight == height { // see dateCheckState
			return &cmttypes.Header{Time: state.LastBlockTime}
		}
		return &cmttypes.Header{Time: cmp.Or(query.BlockTime(), a.home.Genesis.GenesisTime)}
	})
}
