package larkspur

import (
	"changeover/x/changeover/hub"
	"changeover/x/changeover/keeper"
	"changeover/x/changeover/ownstake"
	"changeover/x/changeover/types"
)

// wireChangeover lets the chain pass from its own stake to a hub's. It needs
// the IBC and transfer keepers, and the IBC router needs it.
func (app *App) wireChangeover() {
	app.HubKeeper = hub.New(hub.Config{
		Codec:        app.Codec,
		Keys:         app.keys,
		Authority:    authority,
		Accounts:     app.AccountKeeper,
		Bank:         app.BankKeeper,
		Staking:      app.StakingKeeper,
		Distribution: app.DistrKeeper,
		IBC:          app.IBCKeeper,
		Transfer:     &app.TransferKeeper,
	})
	app.ChangeoverKeeper = keeper.New(keeper.Config{
		Codec:           app.Codec,
		Store:           app.store(types.StoreKey),
		Authority:       authority,
		ConsensusParams: app.ConsensusKeeper.ParamsStore,
		OwnStake: &ownstake.Source{
			Staking:      app.StakingKeeper,
			Distribution: app.DistrKeeper,
			Slashing:     app.SlashingKeeper,
			Evidence:     *app.EvidenceKeeper,
		},
		Destinations: []types.Destination{app.HubKeeper},
	})
}
