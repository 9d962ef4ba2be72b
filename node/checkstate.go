package node

import (
	"errors"
	"reflect"

	"cosmossdk.io/core/header"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// checkState is the state on which BaseApp checks and simulates transactions. Queries take their header from it.
type checkState interface {
	Context() sdk.Context
	SetContext(sdk.Context)
}

// dateCheckState tells the application the height and time of its last block. From a start until its next commit
// BaseApp has neither, so CosmWasm would fail every query and simulation, and a vesting account would seem all locked.
// Only the SDK's own multistore makes up for that, and only in queries of a block that the node itself has executed.
func (f *follower) dateCheckState(app servertypes.Application) error {
	built, ok := app.(interface{ GetBaseApp() *baseapp.BaseApp })
	last, err := f.env.StateStore.Load()
	if !ok || err != nil || last.LastBlockHeight == 0 {
		return err
	}
	state, err := checkStateOf(built.GetBaseApp())
	if err != nil || state.Context().BlockHeight() != 0 { // the start has replayed a block
		return err
	}
	state.SetContext(state.Context().
		WithBlockHeader(cmtproto.Header{ChainID: last.ChainID, Height: last.LastBlockHeight, Time: last.LastBlockTime}).
		WithHeaderInfo(header.Info{ChainID: last.ChainID, Height: last.LastBlockHeight, Time: last.LastBlockTime}))
	return nil
}

// checkStateOf reads BaseApp's own field, since it gives out only copies of that state's context.
func checkStateOf(app *baseapp.BaseApp) (checkState, error) {
	if field := reflect.ValueOf(app).Elem().FieldByName("checkState"); field.IsValid() {
		if state, ok := reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem().Interface().(checkState); ok {
			return state, nil
		}
	}
	return nil, errors.New("this SDK's BaseApp has no field checkState: use SDK 0.53, or a fork that keeps it")
}
