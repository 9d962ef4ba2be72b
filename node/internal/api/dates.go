package api

import (
	"cmp"
	"time"

	"cosmossdk.io/core/header"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/multistore"
	"example.org/changeover/node/internal/querytime"
)

// DateQueries gives every query the height and time of its block. header returns that of an old block, or nil. It comes after [API.RegisterServices].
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

// datePastQueries does for the chunked store what BaseApp does for the SDK's. That one lacks the time of a height
// that it was restored or rolled back to.
func (a *API) datePastQueries(app *baseapp.BaseApp, headerAt func(int64) *cmttypes.Header) error {
	_, chunked := app.CommitMultiStore().(*multistore.Store)
	router := app.GRPCQueryRouter()
	fromState := querytime.FromState(router)
	return querytime.Install(router, func(query sdk.Context) time.Time {
		if !chunked && !query.BlockTime().IsZero() {
			return query.BlockTime()
		}
		height, last := query.BlockHeight(), a.tip.Last()
		if height == last.Height && !last.Time.IsZero() { // as most are, which need not read the disk
			return last.Time
		}
		if header := headerAt(height); header != nil {
			return header.Time
		}
		if height >= last.Height { // see dateCheckState
			if state, err := a.env.StateStore.Load(); err == nil && state.LastBlockHeight == height {
				return state.LastBlockTime
			}
			return cmp.Or(query.BlockTime(), a.home.Genesis.GenesisTime)
		}
		return fromState(query)
	})
}
