// Package provider is the source of validator sets that an unmodified Interchain
// Security provider supplies.
//
// It wraps ICS's consumer keeper, which still does the reports of downtime and
// the rewards, for whichever consumer is serving. What it takes over is the set: where the stock
// consumer trusts a pasted file and the first channel to deliver a packet, this
// one proves both against the chain's light client of the provider.
package provider

import (
	"cosmossdk.io/collections"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"
	consumerkeeper "github.com/cosmos/interchain-security/v7/x/ccv/consumer/keeper"
	consumertypes "github.com/cosmos/interchain-security/v7/x/ccv/consumer/types"
	democracy "github.com/cosmos/interchain-security/v7/x/ccv/democracy/distribution"
	ccv "github.com/cosmos/interchain-security/v7/x/ccv/types"

	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/provider/types"
)

// What an application adds for this source.
const (
	// ConsumerModuleName is the name of [ConsumerModule], and of its store.
	ConsumerModuleName = consumertypes.ModuleName
	// Port is the IBC port to route to [Keeper.Channel].
	Port = ccv.ConsumerPortID
)

// Config is what the keeper needs from its application.
type Config struct {
	Codec codec.Codec
	// Keys must hold this module's store key, the consumer's and that of slashing.
	Keys map[string]*storetypes.KVStoreKey
	// Authority may change the consumer's parameters: the address of governance.
	Authority string

	Accounts     authkeeper.AccountKeeper
	Bank         bankkeeper.Keeper
	Staking      *stakingkeeper.Keeper
	Distribution distrkeeper.Keeper
	IBC          *ibckeeper.Keeper
	Transfer     ccv.IBCTransferKeeper
}

// Keeper holds what the chain knows of its providers.
type Keeper struct {
	accounts  authkeeper.AccountKeeper
	bank      bankkeeper.Keeper
	community community.Pool
	transfer  ccv.IBCTransferKeeper
	ibc       *ibckeeper.Keeper
	consumer  consumerkeeper.Keeper
	// downtime shares its store with the chain's slashing keeper, so monitors
	// find every validator's signing info in the usual place.
	downtime  slashingkeeper.Keeper
	democracy democracy.AppModule

	records collections.Map[uint64, types.ConsumerRecord]
	hijacks collections.Map[string, types.Hijack] // by channel
	// spent has the consumers that were given up after they had had their channel.
	spent collections.Map[string, types.Terms]
	// startHeights is when each active validator's absences began to count.
	startHeights collections.Map[[]byte, int64]
}

// New makes a keeper.
func New(cfg Config) *Keeper {
	schema := collections.NewSchemaBuilder(runtime.NewKVStoreService(cfg.Keys[types.StoreKey]))
	k := &Keeper{
		accounts:  cfg.Accounts,
		bank:      cfg.Bank,
		community: community.Pool{Distribution: cfg.Distribution, Bank: cfg.Bank},
		transfer:  cfg.Transfer,
		ibc:       cfg.IBC,
		democracy: democracy.NewAppModule(cfg.Codec, cfg.Distribution, cfg.Accounts, cfg.Bank, *cfg.Staking, authtypes.FeeCollectorName, nil),

		records: collections.NewMap(schema, collections.NewPrefix(1), "records", collections.Uint64Key, codec.CollValue[types.ConsumerRecord](cfg.Codec)),
		hijacks: collections.NewMap(schema, collections.NewPrefix(2), "hijacks",
			collections.StringKey, codec.CollValue[types.Hijack](cfg.Codec)),
		startHeights: collections.NewMap(schema, collections.NewPrefix(3), "start_heights", collections.BytesKey, collections.Int64Value),
		spent:        collections.NewMap(schema, collections.NewPrefix(4), "spent", collections.StringKey, codec.CollValue[types.Terms](cfg.Codec)),
	}
	k.downtime = slashingkeeper.NewKeeper(cfg.Codec, nil, runtime.NewKVStoreService(cfg.Keys[slashingtypes.StoreKey]),
		downtimeReporter{&k.consumer, k}, cfg.Authority)
	k.consumer = consumerkeeper.NewKeeper(cfg.Codec, cfg.Keys[consumertypes.StoreKey],
		cfg.IBC.ChannelKeeper, cfg.IBC.ConnectionKeeper, cfg.IBC.ClientKeeper,
		k.downtime, cfg.Bank, cfg.Accounts, cfg.Transfer, cfg.IBC, authtypes.FeeCollectorName, cfg.Authority,
		cfg.Staking.ValidatorAddressCodec(), cfg.Staking.ConsensusAddressCodec())
	k.consumer.SetHooks(k.downtime.Hooks())
	return k
}
