// Package wiring adds changeovers to a finished, ordinary Cosmos SDK
// application: [Install] comes after everything else is set up, and
// [Changeover.Load] takes the place of LoadLatestVersion. Each refuses what
// would go wrong later, and says what to mend. See docs/adopting.md.
package wiring

import (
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

	"example.org/changeover/x/changeover"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/internal/source/list"
	"example.org/changeover/x/changeover/internal/source/staking"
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

	// Staking's authority, usually governance, is the one that may plan and cancel.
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
}

// Extension is a source of validators that needs stores and modules of its own.
type Extension interface {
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
	// Stores names the new stores, for a chain that writes its own store upgrade.
	Stores []string

	cfg    Config
	keeper *keeper.Keeper
}

// Install adds the module and its sources of validators to the application.
func Install(cfg Config) (*Changeover, error) {
	if err := cfg.check(); err != nil {
		return nil, wrong(err)
	}
	c := &Changeover{cfg: cfg}
	own := &staking.Source{Staking: cfg.Staking, Distribution: *cfg.Distribution, Slashing: *cfg.Slashing, Evidence: *cfg.Evidence}
	sourceKinds := []types.SourceKind{list.SourceKind{OwnStaking: own, Bank: cfg.Bank}}
	if cfg.Provider != nil {
		sourceKinds = append(sourceKinds, cfg.Provider.Install(cfg, c))
	}
	c.keeper = keeper.New(keeper.Config{
		Codec:           cfg.Codec,
		Store:           runtime.NewKVStoreService(c.Mount(types.StoreKey)),
		Authority:       cfg.Staking.GetAuthority(),
		ConsensusParams: cfg.Consensus.ParamsStore,
		OwnStaking:      own,
		Community:       cfg.community(),
		SourceKinds:     sourceKinds,
	})
	c.Add(changeover.AppModule{Keeper: c.keeper})
	takeOver(cfg.Modules)
	cfg.App.SetAnteHandler(c.admitHeartbeats(cfg.App.AnteHandler()))
	if cfg.Upgrade != nil {
		c.handleUpgrade()
	}
	return c, cfg.Configurator.Error()
}

func (cfg Config) community() community.Pool {
	return community.Pool{Distribution: *cfg.Distribution, Bank: cfg.Bank}
}

// GenesisValidators is the set that signs next, for an exported genesis file. Staking's
// own list is not it, once the chain has changed hands.
func (c *Changeover) GenesisValidators(ctx sdk.Context) ([]cmttypes.GenesisValidator, error) {
	return c.keeper.GenesisValidators(ctx)
}

// Mount adds a store, for an [Extension].
func (c *Changeover) Mount(name string) *storetypes.KVStoreKey {
	key := storetypes.NewKVStoreKey(name)
	c.cfg.Keys[name] = key
	c.cfg.App.MountStores(key)
	c.Stores = append(c.Stores, name)
	return key
}

// Module is what [Changeover.Add] needs of a module.
type Module interface {
	module.AppModuleBasic
	module.HasServices
}

// Add does for one more module what the application has done for its own.
func (c *Changeover) Add(m Module) {
	cfg, name := c.cfg, m.Name()
	cfg.Modules.Modules[name], cfg.Basics[name] = m, m
	cfg.Modules.OrderInitGenesis = appendTo(cfg.Modules.OrderInitGenesis, name)
	cfg.Modules.OrderExportGenesis = appendTo(cfg.Modules.OrderExportGenesis, name)
	if cfg.Modules.OrderMigrations != nil {
		cfg.Modules.OrderMigrations = appendTo(cfg.Modules.OrderMigrations, name)
	}
	m.RegisterInterfaces(cfg.Codec.InterfaceRegistry())
	m.RegisterLegacyAminoCodec(cfg.Amino)
	m.RegisterServices(cfg.Configurator)
}

func wrong(err error) error { return fmt.Errorf("the wiring of x/changeover is wrong: %w", err) }
