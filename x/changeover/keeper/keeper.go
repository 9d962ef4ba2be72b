// Package keeper connects the rules of package handoff to a chain: it keeps
// their state, shows them each block, and returns their decisions to CometBFT.
//
// It is the only module of its chain that returns validator updates. It keeps
// a copy of the set that CometBFT was last given, and every update is the
// difference between that copy and the set that should sign.
package keeper

import (
	"context"
	"time"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"cosmossdk.io/log"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/community"
	"example.org/changeover/x/changeover/types"
)

// OwnStake is the chain's own validators: the source before any changeover.
type OwnStake interface {
	types.Destination
	// UnbondingTime is how long stake answers for what its keys signed.
	UnbondingTime(ctx context.Context) (time.Duration, error)
}

// ConsensusParams reads the chain's consensus parameters.
type ConsensusParams interface {
	Get(ctx context.Context) (cmtproto.ConsensusParams, error)
}

// Config is what the keeper needs from its application.
type Config struct {
	Codec codec.BinaryCodec
	Store store.KVStoreService
	// Authority is the address that may plan and cancel: that of governance.
	Authority       string
	ConsensusParams ConsensusParams
	OwnStake        OwnStake
	Community       community.Pool
	// Destinations are what else a plan may name.
	Destinations []types.Destination
}

// Keeper holds the module's state.
type Keeper struct {
	codec           codec.BinaryCodec
	authority       string
	consensusParams ConsensusParams
	ownStake        OwnStake
	community       community.Pool
	destinations    []types.Destination

	changeovers collections.Map[uint64, types.Changeover]
	seating     collections.Item[types.Seating]
	landmarks   collections.Map[int64, types.Landmark]
	heartbeats  collections.Map[[]byte, types.Moment]
	silences    collections.Map[[]byte, types.Moment]
	awaited     collections.Map[[]byte, types.PublicKey]
}

// New makes a keeper.
func New(cfg Config) *Keeper {
	schema := collections.NewSchemaBuilder(cfg.Store)
	moment := codec.CollValue[types.Moment](cfg.Codec)
	return &Keeper{
		codec:           cfg.Codec,
		authority:       cfg.Authority,
		consensusParams: cfg.ConsensusParams,
		ownStake:        cfg.OwnStake,
		community:       cfg.Community,
		destinations:    append([]types.Destination{cfg.OwnStake}, cfg.Destinations...),

		changeovers: collections.NewMap(schema, collections.NewPrefix(1), "changeovers",
			collections.Uint64Key, codec.CollValue[types.Changeover](cfg.Codec)),
		seating: collections.NewItem(schema, collections.NewPrefix(2), "seating",
			codec.CollValue[types.Seating](cfg.Codec)),
		landmarks: collections.NewMap(schema, collections.NewPrefix(3), "landmarks",
			collections.Int64Key, codec.CollValue[types.Landmark](cfg.Codec)),
		heartbeats: collections.NewMap(schema, collections.NewPrefix(4), "heartbeats", collections.BytesKey, moment),
		silences:   collections.NewMap(schema, collections.NewPrefix(5), "silences", collections.BytesKey, moment),
		awaited: collections.NewMap(schema, collections.NewPrefix(6), "awaited",
			collections.BytesKey, codec.CollValue[types.PublicKey](cfg.Codec)),
	}
}

// History lists every changeover, oldest first.
func (k *Keeper) History(ctx context.Context) (types.History, error) {
	all, err := k.changeovers.Iterate(ctx, nil)
	if err != nil {
		return nil, err
	}
	return all.Values()
}

// withConsensusParams fills in what the SDK leaves out of the contexts for queries and genesis.
func (k *Keeper) withConsensusParams(ctx sdk.Context) (sdk.Context, error) {
	params, err := k.consensusParams.Get(ctx)
	return ctx.WithConsensusParams(params), err
}

func logger(ctx sdk.Context) log.Logger { return ctx.Logger().With("module", "x/"+types.ModuleName) }

func consAddress(address handoff.Address) string { return sdk.ConsAddress(address[:]).String() }
