package larkspur

import (
	ibcante "github.com/cosmos/ibc-go/v10/modules/core/ante"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/fast/fastexec"
)

// anteHandler is the SDK's own, followed by the checks that keep
// redundant relays out of the mempool.
func (app *App) anteHandler() (sdk.AnteHandler, error) {
	return fastexec.Ante(app.AccountKeeper, app.BankKeeper, nil, app.TxConfig.SignModeHandler(), app.RelayChecks()...)
}

// RelayChecks end the ante handler, of a variant too.
func (app *App) RelayChecks() []sdk.AnteDecorator {
	return []sdk.AnteDecorator{mostlyRedundantRelays{app.IBCKeeper}, ibcante.NewRedundantRelayDecorator(app.IBCKeeper)}
}
