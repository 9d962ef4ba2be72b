// Package wiring adds changeovers to a finished, ordinary Cosmos SDK
// application: [Install] comes after everything else is set up, and
// [Changeover.Load] takes the place of LoadLatestVersion. Each refuses what
// would go wrong later, and says what to mend. See docs/adopting.md.
package wiring

import (
	"errors"
	"fmt"

	storetypes "cosmossdk.io/store/types"
	evidencekeeper "cosmossdk.io/x/evidence/keeper"
	upgradekeeper "cosmossdk.io/x/upgrade/keeper"
	cmttypes "github.com/cometbft/cometbft/types"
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

	"example.org/changeover/internal/wired"
	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/internal/source/list"
	"example.org/changeover/x/changeover/internal/source/staking"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// Config is the parts of the application. Every field is needed, unless it says otherwise.
type Config struct {
	App   *baseapp.BaseApp
	Codec codec.Codec
	Amino *codec.LegacyAmino
	// Keys holds the application's store keys. Install adds its own, and mounts them.
	Keys         map[string]*storetypes.KVStoreKey
	Modules      *module.Manager
	Basics       module.BasicManager
	Configurator module.Configurator

	// Staking is the SDK's keeper, or the one within yours. Its authority, usually governance, may plan and cancel.
	Staking      *stakingkeeper.Keeper
	Distribution *distrkeeper.Keeper
	Slashing     *slashingkeeper.Keeper
	Evidence     *evidencekeeper.Keeper
	Consensus    *consensuskeeper.Keeper
	Accounts     *authkeeper.AccountKeeper
	Bank         bankkeeper.Keeper

	// Provider, if set, lets a plan name a provider: see package withprovider. The chain's own
	// staking and a list can always be named.
	Provider Extension
	// Upgrade, if set, is how a chain that is already running takes the module in.
	Upgrade *Upgrade
	// Muted names any modules besides staking whose EndBlock can return validator updates. Theirs are dropped,
	// as staking's are, so each must return none, or only those that staking has recorded.
	Muted []string
}

// Extension is a source of validators that needs stores and modules of its own.
type Extension interface {
	Stores() []string
	Check(cfg Config) error
	Install(cfg Config, c *Changeover) types.SourceKind
}

// Upgrade is an ordinary software upgrade, whose handler and store loader Install supplies.
type Upgrade struct {
	Name   string
	Keeper *upgradekeeper.Keeper
}

// Changeover is what Install has added to an application.
type Changeover struct {
	cfg         Config
	keeper      *keeper.Keeper
	payroll     *payroll.Payroll
	injected    *injected // nil unless the application is built with depinject
	added       []string  // modules
	knowsVoters bool      // the application has asked for the ValidatorStore
	wired       bool
	dropped     wired.Dropped

	currentUpgrade baseapp.GRPCQueryHandler // nil without x/upgrade
}

// Install adds the module and its sources of validators to the application.
// One that is built with depinject has a [ModuleConfig] instead.
func Install(cfg Config) (*Changeover, error) {
	if cfg.Modules != nil && cfg.Modules.Modules[types.ModuleName] != nil || cfg.Keys[types.StoreKey] != nil {
		return nil, wrong(errors.New("the application has the module or its store already: call Install once, and add neither by hand nor by depinject"))
	}
	if err := cfg.check(); err != nil {
		return nil, wrong(err)
	}
	key := storetypes.NewKVStoreKey(types.StoreKey)
	c := newChangeover(cfg, key)
	c.mount(key)
	c.register(changeover.AppModule{Keeper: c.keeper})
	if err := errors.Join(c.extend(), c.insistOnLoad(cfg.App)); err != nil {
		return nil, wrong(err)
	}
	return c, nil
}

func newChangeover(cfg Config, key *storetypes.KVStoreKey) *Changeover {
	own := &staking.Source{Staking: cfg.Staking, Distribution: *cfg.Distribution, Slashing: *cfg.Slashing, Evidence: *cfg.Evidence}
	c := &Changeover{cfg: cfg, added: []string{types.ModuleName}}
	c.payroll = payroll.New(payroll.Config{
		Codec: cfg.Codec, Store: runtime.NewKVStoreService(key), Bank: cfg.Bank,
		Evidence: cfg.Evidence, PayRest: own.PayStakers, PayFromPool: own.Distribution.DistributeFromFeePool,
	})
	c.keeper = keeper.New(keeper.Config{
		Codec:           cfg.Codec,
		Store:           runtime.NewKVStoreService(key),
		Authority:       cfg.Staking.GetAuthority(),
		ConsensusParams: cfg.Consensus.ParamsStore,
		OwnStaking:      own,
		Community:       cfg.community(),
		Payroll:         c.payroll,
		SourceKinds:     []types.SourceKind{list.SourceKind{Payroll: c.payroll}},
		NextUpgrade:     c.nextUpgrade,
	})
	return c
}

// extend adds what the config leaves optional.
func (c *Changeover) extend() error {
	if c.cfg.Provider != nil {
		for _, name := range c.cfg.Provider.Stores() {
			c.mount(storetypes.NewKVStoreKey(name))
		}
		c.keeper.AddSourceKind(c.cfg.Provider.Install(c.cfg, c))
	}
	if c.cfg.Upgrade != nil {
		c.handleUpgrade()
	}
	c.comeLastInGenesis()
	return c.cfg.Configurator.Error()
}

func (cfg Config) community() community.Pool {
	return community.Pool{Distribution: *cfg.Distribution, Bank: cfg.Bank}
}

// GenesisValidators is the set that signs next, for an exported genesis file. Staking's
// own list is not it, once the chain has changed hands.
func (c *Changeover) GenesisValidators(ctx sdk.Context) ([]cmttypes.GenesisValidator, error) {
	return c.keeper.GenesisValidators(ctx)
}

// Payroll pays and punishes for any source whose validators have no stake on the chain.
func (c *Changeover) Payroll() *payroll.Payroll { return c.payroll }

// Stores names the new stores, for a chain that writes its own store upgrade. That must leave out any that an earlier one added.
func (c *Changeover) Stores() []string {
	if c.cfg.Provider == nil {
		return []string{types.StoreKey}
	}
	return append([]string{types.StoreKey}, c.cfg.Provider.Stores()...)
}

func (c *Changeover) mount(key *storetypes.KVStoreKey) {
	c.cfg.Keys[key.Name()] = key
	c.cfg.App.MountStores(key)
}

// Module is what [Changeover.Add] needs of a module.
type Module interface {
	module.AppModuleBasic
	module.HasServices
}

// Add does for one more module what the application has done for its own.
func (c *Changeover) Add(m Module) {
	c.register(m)
	c.added = append(c.added, m.Name())
}

func (c *Changeover) register(m Module) {
	cfg := c.cfg
	cfg.Modules.Modules[m.Name()], cfg.Basics[m.Name()] = m, m
	m.RegisterInterfaces(cfg.Codec.InterfaceRegistry())
	m.RegisterLegacyAminoCodec(cfg.Amino)
	m.RegisterServices(cfg.Configurator)
}

func wrong(err error) error { return fmt.Errorf("the wiring of x/changeover is wrong: %w", err) }
