package larkspur

import (
	"github.com/cosmos/cosmos-sdk/types/module"

	"example.org/changeover/x/changeover/wiring"
	"example.org/changeover/x/changeover/wiring/withprovider"
)

// installChangeover is all that lets the chain change hands. Everything before it is an ordinary application.
func (app *App) installChangeover(configurator module.Configurator) (err error) {
	app.Changeover, err = wiring.Install(wiring.Config{
		App: app.BaseApp, Codec: app.Codec, Amino: app.Amino, Keys: app.keys,
		Modules: app.Modules, Basics: app.Basics, Configurator: configurator,

		Staking: app.StakingKeeper, Distribution: &app.DistrKeeper, Slashing: &app.SlashingKeeper,
		Evidence: app.EvidenceKeeper, Consensus: &app.ConsensusKeeper, Accounts: &app.AccountKeeper, Bank: app.BankKeeper,

		Provider: &withprovider.Provider{IBC: app.IBCKeeper, Transfer: &app.TransferKeeper},
	})
	return err
}
