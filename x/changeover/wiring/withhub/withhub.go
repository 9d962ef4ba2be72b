// Package withhub lets a plan name an Interchain Security hub. It stands apart
// from package wiring so that a chain which wants no hub imports no ICS.
package withhub

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	minttypes "github.com/cosmos/cosmos-sdk/x/mint/types"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"

	"example.org/changeover/x/changeover/hub"
	hubtypes "example.org/changeover/x/changeover/hub/types"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// Hub is what a chain needs to take its validators from a hub.
type Hub struct {
	IBC      *ibckeeper.Keeper
	Transfer *transferkeeper.Keeper

	// Keeper is set by [wiring.Install].
	Keeper *hub.Keeper
}

// Accounts returns the account keeper's permissions, and the two module accounts that a [Hub] needs.
func Accounts(permissions map[string][]string) map[string][]string {
	all := map[string][]string{hub.LocalRewardsAccount: nil, hub.HubRewardsAccount: nil}
	maps.Copy(all, permissions)
	return all
}

// Check refuses an application that is not ready for a hub.
func (h *Hub) Check(cfg wiring.Config) error {
	switch {
	case h.IBC == nil || h.Transfer == nil:
		return errors.New("Config.Hub lacks IBC or Transfer: set both, or leave Hub out")
	case h.IBC.PortKeeper.Router == nil:
		return errors.New("IBC has no router yet: call Install after the IBC keeper's SetRouter")
	case h.IBC.PortKeeper.Router.HasRoute(hub.Port) || cfg.Modules.Modules[hub.ConsumerModuleName] != nil:
		return errors.New("the application has Interchain Security's consumer already: remove its module and its IBC route, which Install supplies")
	case slices.Index(cfg.Modules.OrderBeginBlockers, minttypes.ModuleName) > slices.Index(cfg.Modules.OrderBeginBlockers, distrtypes.ModuleName):
		return errors.New("x/mint begins a block after x/distribution, so a hub would take its share of inflation for fees: put it first in SetOrderBeginBlockers")
	}
	for _, name := range []string{hub.LocalRewardsAccount, hub.HubRewardsAccount} {
		if cfg.Accounts.GetModuleAddress(name) == nil {
			return fmt.Errorf("the account keeper has no module account %s: pass its permissions through withhub.Accounts", name)
		}
	}
	if cfg.Bank.BlockedAddr(authtypes.NewModuleAddress(hub.HubRewardsAccount)) {
		return fmt.Errorf("the bank blocks the account %s, so rewards that time out could not be refunded: take it off the blocked addresses",
			hub.HubRewardsAccount)
	}
	return nil
}

// Install adds the source's stores, modules and IBC route.
func (h *Hub) Install(cfg wiring.Config, c *wiring.Changeover) types.Destination {
	c.Mount(hubtypes.StoreKey)
	c.Mount(hub.ConsumerModuleName)
	h.Keeper = hub.New(hub.Config{
		Codec:        cfg.Codec,
		Keys:         cfg.Keys,
		Authority:    cfg.Staking.GetAuthority(),
		Accounts:     *cfg.Accounts,
		Bank:         cfg.Bank,
		Staking:      cfg.Staking,
		Distribution: *cfg.Distribution,
		IBC:          h.IBC,
		Transfer:     h.Transfer,
	})
	c.Add(h.Keeper.ConsumerModule())
	c.Add(hub.AppModule{Keeper: h.Keeper})

	// The application's router is sealed by now, so a copy takes its place.
	ports := h.IBC.PortKeeper
	router := porttypes.NewRouter().AddRoute(hub.Port, h.Keeper.Channel())
	for _, port := range ports.Router.Keys() {
		route, _ := ports.Router.Route(port)
		router.AddRoute(port, route)
	}
	router.Seal()
	ports.Router = router
	return h.Keeper
}
