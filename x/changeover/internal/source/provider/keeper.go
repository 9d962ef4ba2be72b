// Package provider is the source of validator sets that an unmodified Interchain
// Security provider supplies.
//
// It is the consumer's side of cross-chain validation: it takes updates, reports downtime and pays rewards. Where ICS's
// own consumer trusts a pasted file and the first channel to deliver a packet, this
// one proves both against the chain's light client of the provider.
package provider

import (
	"cosmossdk.io/collections"
	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/runtime"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	distrkeeper "github.com/cosmos/cosmos-sdk/x/distribution/keeper"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"
	stakingkeeper "github.com/cosmos/cosmos-sdk/x/staking/keeper"
	transfertypes "github.com/cosmos/ibc-go/v10/modules/apps/transfer/types"
	ibckeeper "github.com/cosmos/ibc-go/v10/modules/core/keeper"

	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/provider/ccv"
	"example.org/changeover/x/changeover/provider/types"
)

// What an application adds for this source.
const (
	// ConsumerModuleName is the name of [ConsumerModule], and of its store.
	ConsumerModuleName = ccv.ModuleName
	// Port is the IBC port to route to [Keeper.Channel].
	Port = ccv.ConsumerPort
)

// Config is what the keeper needs from its application.
type Config struct {
	Codec codec.Codec
	// Keys must hold this module's store key, and the consumer's.
	Keys map[string]*storetypes.KVStoreKey
	// Authority may change the consumer's parameters: the address of governance.
	Authority string

	Accounts     authkeeper.AccountKeeper
	Bank         bankkeeper.Keeper
	Staking      *stakingkeeper.Keeper
	Distribution distrkeeper.Keeper
	Slashing     slashingkeeper.Keeper
	IBC          *ibckeeper.Keeper
	Transfer     transfertypes.MsgServer
}

// Keeper holds what the chain knows of its providers.
type Keeper struct {
	codec     codec.Codec
	authority string
	staking   *stakingkeeper.Keeper
	accounts  authkeeper.AccountKeeper
	bank      bankkeeper.Keeper
	community community.Pool
	transfer  transfertypes.MsgServer
	ibc       *ibckeeper.Keeper
	consumer  consumerStore
	slashing  slashingkeeper.Keeper
	downtime  uptime.Counter

	records collections.Map[uint64, types.ConsumerRecord]
	hijacks collections.Map[string, types.Hijack] // by channel
	// spent has the consumers that were given up after they had had their channel.
	spent collections.Map[string, types.Terms]
	// startHeights is empty from version 5 of x/changeover on.
	startHeights collections.Map[[]byte, int64]
	sent         collections.Map[packetKey, types.SentPacket]
	// unannounced says that those came from a genesis file, and no block has had their events since.
	unannounced collections.Item[bool]
}

// New makes a keeper.
func New(cfg Config) *Keeper {
	store := runtime.NewKVStoreService(cfg.Keys[types.StoreKey])
	schema := collections.NewSchemaBuilder(store)
	return &Keeper{
		codec:     cfg.Codec,
		authority: cfg.Authority,
		staking:   cfg.Staking,
		accounts:  cfg.Accounts,
		bank:      cfg.Bank,
		community: community.Pool{Distribution: cfg.Distribution, Bank: cfg.Bank},
		transfer:  cfg.Transfer,
		ibc:       cfg.IBC,
		consumer:  newConsumerStore(cfg.Codec, cfg.Keys[ccv.ModuleName]),
		slashing:  cfg.Slashing,
		downtime:  uptime.NewCounter(cfg.Codec, store, cfg.Slashing),

		records: collections.NewMap(schema, collections.NewPrefix(1), "records", collections.Uint64Key, codec.CollValue[types.ConsumerRecord](cfg.Codec)),
		hijacks: collections.NewMap(schema, collections.NewPrefix(2), "hijacks",
			collections.StringKey, codec.CollValue[types.Hijack](cfg.Codec)),
		startHeights: collections.NewMap(schema, collections.NewPrefix(3), "start_heights", collections.BytesKey, collections.Int64Value),
		spent:        collections.NewMap(schema, collections.NewPrefix(4), "spent", collections.StringKey, codec.CollValue[types.Terms](cfg.Codec)),
		sent: collections.NewMap(schema, collections.NewPrefix(5), "sent",
			collections.TripleKeyCodec(collections.StringKey, collections.StringKey, collections.Uint64Key), codec.CollValue[types.SentPacket](cfg.Codec)),
		unannounced: collections.NewItem(schema, collections.NewPrefix(6), "unannounced", collections.BoolValue),
	}
}
