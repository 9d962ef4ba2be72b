package larkspur

import (
	"context"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withfollow"
)

// UpgradeName is the software upgrade by which a network of any earlier version comes to this one.
const UpgradeName = "v0.5.0"

// installChangeover is all that lets the chain change hands. Everything before it is an ordinary application.
func (app *App) installChangeover(configurator module.Configurator, txRules bool) (err error) {
	app.Changeover, err = wiring.Install(wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.keys,
		Modules: app.Modules, Basics: app.Basics, Configurator: configurator, Handlers: app.Handlers,

		Staking: app.StakingKeeper, Distribution: &app.DistrKeeper, Slashing: &app.SlashingKeeper,
		Evidence: app.EvidenceKeeper, Consensus: &app.ConsensusKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,

		Provider: app.provider(), Sources: []wiring.Extension{withfollow.Source(app.IBCKeeper)}, TxRules: &txRules, Electorate: app.electorate,
	})
	if err != nil {
		return err
	}
	_ = app.Changeover.ValidatorStore() // a network may turn vote extensions on, and Larkspur's are empty
	// x/upgrade stops a program that lacks the last upgrade that was applied. The last name is for a network that comes from an earlier SDK.
	for _, name := range []string{UpgradeName, "v0.4.0", "v0.3.0", "v0.2.0", cosmos.Family} {
		app.UpgradeKeeper.SetUpgradeHandler(name, func(ctx context.Context, _ upgradetypes.Plan, from module.VersionMap) (module.VersionMap, error) {
			return app.Modules.RunMigrations(ctx, configurator, from)
		})
	}
	return nil
}

// A variant sets its handlers as any application does, and these setters note them for the wiring.

// SetPrepareProposal is BaseApp's.
func (app *App) SetPrepareProposal(handler sdk.PrepareProposalHandler) {
	app.BaseApp.SetPrepareProposal(handler)
	app.Handlers.PrepareProposal = handler
}

// SetProcessProposal is BaseApp's.
func (app *App) SetProcessProposal(handler sdk.ProcessProposalHandler) {
	app.BaseApp.SetProcessProposal(handler)
	app.Handlers.ProcessProposal = handler
}

// SetCheckTxHandler is BaseApp's.
func (app *App) SetCheckTxHandler(handler sdk.CheckTxHandler) {
	app.BaseApp.SetCheckTxHandler(handler)
	app.Handlers.CheckTx = handler
}

// SetPostHandler is BaseApp's.
func (app *App) SetPostHandler(handler sdk.PostHandler) {
	app.BaseApp.SetPostHandler(handler)
	app.Handlers.Post = handler
}
