package larkspur

import (
	ibcante "github.com/cosmos/ibc-go/v10/modules/core/ante"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
)

// anteHandler is the SDK's own, followed by the checks that keep
// redundant relays out of the mempool.
func (app *App) anteHandler() (sdk.AnteHandler, error) {
	stock, err := ante.NewAnteHandler(ante.HandlerOptions{
		AccountKeeper:   app.AccountKeeper,
		BankKeeper:      app.BankKeeper,
		SignModeHandler: app.TxConfig.SignModeHandler(),
		SigGasConsumer:  ante.DefaultSigVerificationGasConsumer,
	})
	if err != nil {
		return nil, err
	}
	relays := sdk.ChainAnteDecorators(app.RelayChecks()...)
	return func(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
		ctx, err := stock(ctx, tx, simulate)
		if err != nil {
			return ctx, err
		}
		return relays(ctx, tx, simulate)
	}, nil
}

// RelayChecks end the ante handler, of a variant too.
func (app *App) RelayChecks() []sdk.AnteDecorator {
	return []sdk.AnteDecorator{mostlyRedundantRelays{app.IBCKeeper}, ibcante.NewRedundantRelayDecorator(app.IBCKeeper)}
}
