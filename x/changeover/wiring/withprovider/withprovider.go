// Package withprovider lets a plan name an Interchain Security provider. It stands apart
// from package wiring so that a chain which wants no provider links none of its code.
package withprovider

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cosmos/cosmos-sdk/types/module"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	minttypes "github.com/cosmos/cosmos-sdk/x/mint/types"
	transferkeeper "github.com/cosmos/ibc-go/v10/modules/apps/transfer/keeper"
	portkeeper "github.com/cosmos/ibc-go/v10/modules/core/05-port/keeper"
	porttypes "github.com/cosmos/ibc-go/v10/modules/core/05-port/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"

	"example.org/changeover/x/changeover/internal/source/provider"
	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
	"example.org/changeover/x/changeover/wiring"
)

// Provider is what a chain needs to take its validators from a provider.
type Provider struct {
	IBC      *ibckeeper.Keeper
	Transfer *transferkeeper.Keeper
}

// Accounts returns the account keeper's permissions, and the two module accounts that a [Provider] needs.
func Accounts(permissions map[string][]string) map[string][]string {
	all := map[string][]string{providertypes.LocalRewardsAccount: nil, providertypes.ProviderRewardsAccount: nil}
	maps.Copy(all, permissions)
	return all
}

// Modules are those that a [Provider] adds, without their keepers. They are for a command
// line that takes its codec and its default genesis from depinject, and builds no application.
func Modules() []module.AppModuleBasic {
	return []module.AppModuleBasic{provider.ConsumerModule{}, provider.AppModule{}}
}

// Check refuses an application that is not ready for a provider.
func (p *Provider) Check(cfg wiring.Config) error {
	switch {
	case p.IBC == nil || p.Transfer == nil:
		return errors.New("Config.Provider lacks IBC or Transfer: set both, or leave Provider out")
	case cfg.Staking == nil:
		return errors.New("only a chain with staking can join a provider: leave Config.Provider out")
	case p.IBC.PortKeeper.Router == nil:
		return errors.New("IBC has no router yet: call Install after the IBC keeper's SetRouter")
	case p.IBC.PortKeeper.Router.HasRoute(provider.Port) || cfg.Modules.Modules[provider.ConsumerModuleName] != nil:
		return errors.New("the application has Interchain Security's consumer already: " +
			"leave its provider first, with package fromconsumer, and only then remove its module and its IBC route")
	case slices.Index(cfg.Modules.OrderBeginBlockers, minttypes.ModuleName) > slices.Index(cfg.Modules.OrderBeginBlockers, distrtypes.ModuleName):
		return errors.New("x/mint begins a block after x/distribution, so a provider would take its share of inflation for fees: put it first in SetOrderBeginBlockers")
	}
	for _, name := range []string{providertypes.LocalRewardsAccount, providertypes.ProviderRewardsAccount} {
		if cfg.Accounts.GetModuleAddress(name) == nil {
			return fmt.Errorf("the account keeper has no module account %s: pass its permissions through withprovider.Accounts, or add it to the auth module's config", name)
		}
	}
	if cfg.Bank.BlockedAddr(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)) {
		return fmt.Errorf("the bank blocks the account %s, so rewards that time out could not be refunded: take it off the blocked addresses",
			providertypes.ProviderRewardsAccount)
	}
	return nil
}

// Stores names the source's stores, which are mounted before Install is called.
func (*Provider) Stores() []string {
	return []string{providertypes.StoreKey, provider.ConsumerModuleName}
}

// Install adds the source's modules and IBC route.
func (p *Provider) Install(cfg wiring.Config, c *wiring.Changeover) types.SourceKind {
	keeper := provider.New(provider.Config{
		Codec:        cfg.Codec,
		Keys:         cfg.Keys,
		Authority:    cfg.Authority,
		Accounts:     *cfg.Accounts,
		Bank:         cfg.Bank,
		Staking:      cfg.Staking,
		Distribution: *cfg.Distribution,
		Slashing:     *cfg.Slashing,
		IBC:          p.IBC,
		Transfer:     p.Transfer,
	})
	c.Add(keeper.ConsumerModule())
	c.Add(provider.AppModule{Keeper: keeper})

	// The application's router is sealed by now, so a copy takes its place.
	ports := p.IBC.PortKeeper
	router := porttypes.NewRouter().AddRoute(provider.Port, onePort{keeper.Channel(), &portkeeper.Keeper{Router: ports.Router}})
	for _, port := range ports.Router.Keys() {
		route, _ := ports.Router.Route(port)
		router.AddRoute(port, route)
	}
	router.Seal()
	ports.Router = router
	return keeper
}
