package wiring

import (
	"errors"
	"fmt"
	"reflect"

	"cosmossdk.io/core/appmodule"
	"cosmossdk.io/core/genesis"
	"cosmossdk.io/depinject"
	"cosmossdk.io/depinject/appconfig"
	storetypes "cosmossdk.io/store/types"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/module"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	gogogrpc "github.com/cosmos/gogoproto/grpc"
	"google.golang.org/grpc"

	"example.org/changeover/x/changeover/types"
)

// ModuleName is the module's name in an application's config, and in its orders of modules.
const ModuleName = types.ModuleName

func init() { appconfig.RegisterModule(&ModuleConfig{}, appconfig.Provide(ProvideModule)) }

// ModuleInputs are what depinject gives the module.
type ModuleInputs struct {
	depinject.In

	Config *ModuleConfig
	Key    *storetypes.KVStoreKey
	Codec  codec.Codec
	Amino  *codec.LegacyAmino
	Basics module.BasicManager
	// App is the runtime.App that is being built, which the runtime provides under this type alone.
	App genesis.TxHandler

	Staking      *stakingkeeper.Keeper `optional:"true"`
	Distribution distrkeeper.Keeper    `optional:"true"`
	Slashing     slashingkeeper.Keeper `optional:"true"`
	Evidence     evidencekeeper.Keeper `optional:"true"`
	Consensus    consensuskeeper.Keeper
	Accounts     authkeeper.AccountKeeper
	Bank         bankkeeper.Keeper
	Upgrade      *upgradekeeper.Keeper `optional:"true"`
	Electorate   *Electorate           `optional:"true"`
}

// ModuleOutputs are what the module gives depinject.
type ModuleOutputs struct {
	depinject.Out

	Changeover *Changeover
	Module     appmodule.AppModule
	Option     runtime.BaseAppOption
}

// ProvideModule is [Install] for depinject, which calls it. The application asks for
// the [*Changeover], and calls its Load in place of its own.
func ProvideModule(in ModuleInputs) (ModuleOutputs, error) {
	app, ok := in.App.(*runtime.App)
	if !ok {
		return ModuleOutputs{}, wrong(errors.New("the application is not built by the SDK's runtime module: call Install instead"))
	}
	if in.Key == nil || in.Key.Name() != types.StoreKey {
		return ModuleOutputs{}, wrong(fmt.Errorf("the module's store has another name: call the module %q in the application's config, and do not override its key", ModuleName))
	}
	cfg := Config{
		Codec: in.Codec, Amino: in.Amino, Basics: in.Basics, Muted: in.Config.Muted,
		Staking: in.Staking, Distribution: provided(in.Distribution), Slashing: provided(in.Slashing),
		Evidence: provided(in.Evidence), Consensus: &in.Consensus, Accounts: &in.Accounts, Bank: in.Bank,
		Authority: in.Config.Authority, Treasury: in.Config.Treasury, Electorate: in.Electorate,
	}
	if cfg.Staking != nil && (cfg.Distribution == nil || cfg.Slashing == nil || cfg.Evidence == nil) {
		return ModuleOutputs{}, wrong(errors.New("the application has x/staking, and lacks x/distribution, x/slashing or x/evidence: add that to its config"))
	}
	if in.Config.Upgrade != "" {
		cfg.Upgrade = &Upgrade{Name: in.Config.Upgrade, Keeper: in.Upgrade}
	}
	c := newChangeover(cfg, in.Key)
	c.injected, c.hooks = &injected{app, in.Upgrade}, newHooks()
	hook := func(*baseapp.BaseApp) { c.hooks.comeBefore(app.ModuleManager) }
	return ModuleOutputs{Changeover: c, Module: c.module(), Option: hook}, nil
}

// comeBefore is [NewConfigurator] for an application whose builder makes its own. That applies BaseApp's options,
// and then has the manager register its modules' services. Until then the manager has one module, which puts the real ones back.
func (h *hooks) comeBefore(manager *module.Manager) {
	own := manager.Modules
	manager.Modules = map[string]any{ModuleName: registrar(func(configurator module.Configurator) {
		manager.Modules = own
		if err := manager.RegisterServices(hookingConfigurator{configurator, h}); err != nil {
			panic(err) // as the builder would
		}
	})}
}

type registrar func(module.Configurator)

func (r registrar) RegisterServices(configurator module.Configurator) { r(configurator) }

type hookingConfigurator struct {
	module.Configurator
	hooks *hooks
}

func (c hookingConfigurator) MsgServer() gogogrpc.Server {
	return hookingServer{c.Configurator.MsgServer(), c.hooks}
}

func (c hookingConfigurator) QueryServer() gogogrpc.Server {
	return hookingServer{c.Configurator.QueryServer(), c.hooks}
}

func (c hookingConfigurator) RegisterService(service *grpc.ServiceDesc, server any) {
	hookingServer{c.Configurator, c.hooks}.RegisterService(service, server)
}

// provided is nil for an optional keeper that no module has made.
func provided[K any](keeper K) *K {
	if reflect.ValueOf(keeper).IsZero() {
		return nil
	}
	return &keeper
}

// injected is what the module keeps of an application that has yet to be built.
type injected struct {
	app     *runtime.App
	upgrade *upgradekeeper.Keeper // may be nil
}

// SetProvider is [Config.Provider] for an application that is built with depinject, which adds IBC by hand. Call it before Stores and Load.
func (c *Changeover) SetProvider(provider Extension) { c.cfg.Provider = provider }

// SetHandlers is [Config.Handlers], likewise.
func (c *Changeover) SetHandlers(handlers *Handlers) { c.cfg.Handlers = handlers }

// SetTxRules is [Config.TxRules], likewise.
func (c *Changeover) SetTxRules(on bool) { c.cfg.TxRules = &on }

// SetIncumbent is [Config.Incumbent], likewise.
func (c *Changeover) SetIncumbent(incumbent *ModuleSource) { c.cfg.Incumbent = incumbent }

// SetSources is [Config.Sources], likewise.
func (c *Changeover) SetSources(sources ...Extension) { c.cfg.Sources = sources }

// SetKeyRevoked is [Config.KeyRevoked], likewise.
func (c *Changeover) SetKeyRevoked(revoked func(sdk.Context, sdk.AccAddress) bool) {
	c.cfg.KeyRevoked = revoked
}

// installInjected does what [Install] does, to an application that has been built by now.
func (c *Changeover) installInjected() error {
	app := c.injected.app
	if app.BaseApp == nil || app.IsSealed() {
		return errors.New("the application is not built yet, or is loaded already: call Load once, after Build, in place of the application's own")
	}
	// This sets the orders of modules and the handlers that run them, and loads nothing.
	if err := app.Load(false); err != nil {
		return err
	}
	c.cfg.App, c.cfg.Modules, c.cfg.Configurator = app.BaseApp, app.ModuleManager, app.Configurator()
	c.cfg.Keys = map[string]*storetypes.KVStoreKey{}
	for _, key := range app.GetStoreKeys() {
		if key, ok := key.(*storetypes.KVStoreKey); ok {
			c.cfg.Keys[key.Name()] = key
		}
	}
	if err := c.cfg.check(); err != nil {
		return err
	}
	if err := c.extend(); err != nil || c.injected.upgrade == nil {
		return err
	}
	// At genesis x/upgrade stores the versions of the modules that depinject knows. The next upgrade would begin any other again.
	if known := c.injected.upgrade.GetInitVersionMap(); known != nil {
		for _, name := range c.added {
			known[name] = versionOf(app.ModuleManager.Modules[name])
		}
	}
	return nil
}
