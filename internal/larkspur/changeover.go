package larkspur

import (
	"context"

	upgradetypes "cosmossdk.io/x/upgrade/types"
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withfollow"
)

// UpgradeName is the software upgrade by which a network of any earlier version comes to this one.
const UpgradeName = "v0.4.0"

// installChangeover is all that lets the chain change hands. Everything before it is an ordinary application.
func (app *App) installChangeover(configurator module.Configurator) (err error) {
	app.Changeover, err = wiring.Install(wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.keys,
		Modules: app.Modules, Basics: app.Basics, Configurator: configurator,

		Staking: app.StakingKeeper, Distribution: &app.DistrKeeper, Slashing: &app.SlashingKeeper,
		Evidence: app.EvidenceKeeper, Consensus: &app.ConsensusKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,

		Provider: app.provider(), Sources: []wiring.Extension{withfollow.Source(app.IBCKeeper)},
	})
	// x/upgrade stops a program that lacks the last upgrade that was applied. The third is for a network that comes from an earlier SDK.
	for _, name := range []string{UpgradeName, "v0.2.0", cosmos.Family} {
		app.UpgradeKeeper.SetUpgradeHandler(name, func(ctx context.Context, _ upgradetypes.Plan, from module.VersionMap) (module.VersionMap, error) {
			return app.Modules.RunMigrations(ctx, configurator, from)
		})
	}
	return err
}
