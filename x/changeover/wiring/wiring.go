// Package wiring adds changeovers to a finished, ordinary Cosmos SDK
// application: [Install] comes after everything else is set up, and
// [Changeover.Load] takes the place of LoadLatestVersion. Each refuses what
// would go wrong later, and says what to mend. See docs/adopting.md.
package wiring

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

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

	"example.org/changeover/internal/module/wired"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/keeper"
	"example.org/changeover/x/changeover/internal/source/list"
	"example.org/changeover/x/changeover/internal/source/staking"
	"example.org/changeover/x/changeover/internal/voters"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// Config is the parts of the application. Every field is needed, unless it says otherwise.
type Config struct {
	App   *baseapp.BaseApp
	Codec codec.Codec
	Amino *codec.LegacyAmino
	// Keys holds the application's store keys. Install adds its own, and mounts them.
	Keys    map[string]*storetypes.KVStoreKey
	Modules *module.Manager
	Basics  module.BasicManager
	// Configurator is from [NewConfigurator], and has registered the modules' services.
	Configurator module.Configurator
	// Handlers are read by Load, so the application may set them until then.
	//
	// A program that links our node may leave them out, and may have the SDK's own Configurator. The node reads them from BaseApp's private fields.
	Handlers *Handlers

	// Staking is the SDK's keeper, or the one within yours. A chain that has none leaves it out, with Distribution,
	// and sets Incumbent and Authority. It may leave Slashing and Evidence out too.
	Staking      *stakingkeeper.Keeper
	Distribution *distrkeeper.Keeper
	Slashing     *slashingkeeper.Keeper
	Evidence     *evidencekeeper.Keeper
	Consensus    *consensuskeeper.Keeper
	Accounts     *authkeeper.AccountKeeper
	Bank         bankkeeper.Keeper

	// Authority may plan and cancel. The default is that of Staking, which is usually governance.
	Authority string
	// Incumbent, if set, is the module that has the validators when this one is added, in place of staking.
	Incumbent *ModuleSource
	// Treasury, if set, is the module account for the fees that no signer is paid. Otherwise they stay in the
	// fee collector, where x/distribution finds them. On a chain without that, they would be shared again in the next block.
	Treasury string
	// Sources, if any, are what else a plan may name.
	Sources []Extension
	// Provider, if set, lets a plan name a provider: see package withprovider. The chain's own
	// staking and a list can always be named.
	Provider Extension
	// Upgrade, if set, is how a chain that is already running takes the module in.
	Upgrade *Upgrade
	// Electorate, if set, lets a plan give the signers votes in governance. x/gov must have been given the same one.
	// It is unset by default because only the application builds x/gov's keeper. Set it if a plan may name a list or a followed
	// chain, whose stakers may stop voting. It changes no tally until a plan sets signers_votes (journal/who-governs.md).
	Electorate *Electorate
	// Muted names any modules besides staking whose EndBlock can return validator updates. Theirs are dropped,
	// as staking's are, so each must return none, or only those that staking has recorded.
	Muted []string
	// TxRules, if set, turns the two rules for transactions on or off: see the module's README. With them, a transaction that has failed
	// in a block cannot run later, and nobody can fail one by padding it. If it is nil the chain stays as it is: a new adopter
	// is without them, since they change every transaction's outcome, and a chain from before version 4 keeps them.
	// Turn them on if users act on a failure, as an exchange does that pays again (journal/public-wiring.md).
	TxRules *bool
	// KeyRevoked is needed only with TxRules, and if the ante handler can refuse an account's own key, as with smart accounts. It says so from the state alone.
	// A transaction may fail before the handler comes to its key, and must then not use up the account's sequence.
	KeyRevoked func(sdk.Context, sdk.AccAddress) bool
}

// Upgrade is an ordinary software upgrade, whose handler and store loader Install supplies.
type Upgrade struct {
	Name   string
	Keeper *upgradekeeper.Keeper
	// Height, if set, is for a chain that has no governance to schedule it. Every node must stop before that block, by halt-height.
	Height int64
}

// Changeover is what Install has added to an application.
type Changeover struct {
	cfg           Config
	keeper        *keeper.Keeper
	ownStaking    *staking.Source // may be nil
	payRest       func(sdk.Context) error
	modules       []installedModule
	voters        map[string]voters.Voter // those that keep their turns
	injected      *injected               // nil unless the application is built with depinject
	added         []string                // modules
	hooks         *hooks
	voterKeys     wired.VoterKeys
	blockSTM      blockSTM
	storedTxRules atomic.Bool // as the block began
	nodeCarries   atomic.Bool // see [wired.Parts]
	payroll       *payroll.Payroll
	// beginners and enders are the orders in which [turns] runs modules. The first is nil if the manager does that itself.
	beginners, enders []string
	wired             bool
	dropped           wired.Dropped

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
	c.hooks = hooksOf(cfg.Configurator)
	c.mount(key)
	c.register(c.module())
	// Until Load gives it its place, this turn refuses the blocks of an application that has loaded its state itself.
	cfg.Modules.OrderBeginBlockers = slices.Concat([]string{types.ModuleName}, cfg.Modules.OrderBeginBlockers)
	if err := c.extend(); err != nil {
		return nil, wrong(err)
	}
	return c, nil
}

func newChangeover(cfg Config, key *storetypes.KVStoreKey) *Changeover {
	store, treasury := runtime.NewKVStoreService(key), community.Treasury{Account: cfg.Treasury, Bank: cfg.Bank}
	c := &Changeover{cfg: cfg, added: []string{types.ModuleName}}
	pay := payroll.Config{Codec: cfg.Codec, Store: store, Bank: cfg.Bank, Evidence: cfg.Evidence, PayRest: treasury.Collect}
	parts := keeper.Config{
		Codec:           cfg.Codec,
		Store:           store,
		ConsensusParams: cfg.Consensus.ParamsStore,
		UnbondingTime:   c.unbondingTime,
		NextUpgrade:     c.nextUpgrade,
		ScheduleUpgrade: c.scheduleUpgrade,
		Slashing:        cfg.Slashing,
	}
	if cfg.Staking != nil {
		own := &staking.Source{
			Staking: cfg.Staking, Distribution: *cfg.Distribution, Slashing: *cfg.Slashing, Evidence: *cfg.Evidence,
			Treasury: treasury, Wrapped: map[string]voters.Voter{},
		}
		c.cfg.Authority, c.ownStaking = cmp.Or(cfg.Authority, cfg.Staking.GetAuthority()), own
		parts.OwnStaking, parts.Community, parts.SourceKinds = own, cfg.community(), []types.SourceKind{own}
		pay.PayRest, pay.PayFromPool = own.PayStakers, cfg.Distribution.DistributeFromFeePool
	}
	c.payroll, c.payRest = payroll.New(pay), pay.PayRest
	parts.Authority, parts.Payroll = c.cfg.Authority, c.payroll
	parts.Lists = list.New(cfg.Codec, store, c.payroll)
	parts.SourceKinds = append(parts.SourceKinds, parts.Lists)
	c.keeper = keeper.New(parts)
	if c.ownStaking != nil {
		c.ownStaking.Barred = c.keeper.Barred
	}
	cfg.Electorate.follow(c.keeper)
	return c
}

// extend adds what the config leaves optional.
func (c *Changeover) extend() error {
	for _, extension := range c.cfg.extensions() {
		for _, name := range extension.Stores() {
			c.mount(storetypes.NewKVStoreKey(name))
		}
		if err := c.keeper.AddSourceKind(extension.Install(c.cfg, c)); err != nil {
			return err
		}
	}
	if c.cfg.Incumbent != nil {
		c.keeper.StartOn(c.cfg.Incumbent.Name)
	}
	if c.cfg.Upgrade != nil {
		c.handleUpgrade()
	}
	c.comeLastInGenesis()
	return c.cfg.Configurator.Error()
}

func (cfg Config) community() *community.Pool {
	return &community.Pool{Distribution: *cfg.Distribution, Bank: cfg.Bank}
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
	stores := []string{types.StoreKey}
	for _, extension := range c.cfg.extensions() {
		stores = append(stores, extension.Stores()...)
	}
	return stores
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
