package wiring

import (
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/x/changeover/types"
)

func routeChecks(app *baseapp.BaseApp, own sdk.CheckTxHandler) {
	if own != nil {
		app.SetCheckTxHandler(aroundCheckTx(own))
	}
}

func aroundCheckTx(own sdk.CheckTxHandler) sdk.CheckTxHandler {
	return func(run sdk.RunTx, req *abci.RequestCheckTx) (*abci.ResponseCheckTx, error) {
		if !types.IsHeartbeatTx(req.Tx) {
			return own(run, req)
		}
		gas, _, _, err := run(req.Tx, nil)
		if err != nil {
			return sdkerrors.ResponseCheckTxWithEvents(err, gas.GasWanted, gas.GasUsed, nil, false), nil
		}
		return &abci.ResponseCheckTx{GasWanted: types.HeartbeatGas, GasUsed: types.HeartbeatGas}, nil
	}
}
