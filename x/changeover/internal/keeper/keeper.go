// Package keeper connects the rules of package handoff to a chain: it keeps
// their state, shows them each block, and returns their decisions to CometBFT.
//
// It is the only module of its chain that returns validator updates. It keeps
// a copy of the set that CometBFT was last given, and every update is the
// difference between that copy and the set that should sign.
package keeper

import (
	"context"
	"sync/atomic"
	"time"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	"cosmossdk.io/log"
	"cosmossdk.io/math"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cosmos/cosmos-sdk/codec"
	sdk "github.com/cosmos/cosmos-sdk/types"
	slashingkeeper "github.com/cosmos/cosmos-sdk/x/slashing/keeper"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/module/verified"
	"example.org/changeover/x/changeover/internal/community"
	"example.org/changeover/x/changeover/internal/source/list"
	"example.org/changeover/x/changeover/internal/uptime"
	"example.org/changeover/x/changeover/payroll"
	"example.org/changeover/x/changeover/types"
)

// OwnStaking is the chain's own staking module.
type OwnStaking interface {
	// Penalty is the share of its stake which signing twice costs.
	Penalty(ctx context.Context) (math.LegacyDec, error)
	// Coin is bond_denom. The bonded stake is stranded if its pool holds it in another coin: a slash then has nothing to burn, and fails.
	Coin(ctx context.Context) (denom string, stranded bool, _ error)
	// Knows is true of a validator's key, and of one that it has rotated away from and still answers for.
	Knows(ctx sdk.Context, address sdk.ConsAddress) bool
}

// ConsensusParams holds the chain's consensus parameters.
type ConsensusParams interface {
	Get(ctx context.Context) (cmtproto.ConsensusParams, error)
	Set(ctx context.Context, params cmtproto.ConsensusParams) error
}

// Config is what the keeper needs from its application.
type Config struct {
	Codec codec.BinaryCodec
	Store store.KVStoreService
	// Authority is the address that may plan and cancel: that of governance.
	Authority       string
	ConsensusParams ConsensusParams
	Payroll         *payroll.Payroll
	// OwnStaking and Community are nil on a chain without staking.
	OwnStaking OwnStaking
	Community  *community.Pool
	// Slashing is nil on a chain without x/slashing.
	Slashing *slashingkeeper.Keeper
	// UnbondingTime is how long validators answer for what they signed.
	UnbondingTime func(sdk.Context) (time.Duration, error)
	// Lists is among the SourceKinds too.
	Lists list.SourceKind
	// SourceKinds are what a plan may name.
	SourceKinds []types.SourceKind
	// NextUpgrade is the height at which the chain is due to halt for new software, or zero.
	NextUpgrade func(sdk.Context) (int64, error)
	// ScheduleUpgrade is for one that a genesis file carries over.
	ScheduleUpgrade func(sdk.Context, types.ScheduledUpgrade) error
}

// Keeper holds the module's state.
type Keeper struct {
	codec           codec.BinaryCodec
	authority       string
	consensusParams ConsensusParams
	ownStaking      OwnStaking
	community       *community.Pool
	unbondingTime   func(sdk.Context) (time.Duration, error)
	startsOn        string
	signersMayVote  bool
	payroll         *payroll.Payroll
	lists           list.SourceKind
	uptime          uptime.Records
	slashing        *slashingkeeper.Keeper // nil without x/slashing
	infos           *uptime.Infos          // nil without x/slashing
	sourceKinds     []types.SourceKind
	nextUpgrade     func(sdk.Context) (int64, error)
	scheduleUpgrade func(sdk.Context, types.ScheduledUpgrade) error
	firstEvents     atomic.Pointer[firstEvents]
	// signatures spares a heartbeat's a check after each block that it waits for, and another in its own. It changes no outcome.
	signatures verified.Signatures

	changeovers collections.Map[uint64, types.Changeover]
	outlines    collections.Map[uint64, types.Changeover] // the same, read only in part
	queued      collections.Item[types.Changeover]
	activeSet   collections.Item[types.ActiveSet]
	appHashes   collections.Map[int64, types.RecentAppHash]
	heartbeats  collections.Map[[]byte, types.BlockInfo]
	backlogged  collections.KeySet[[]byte] // among those who have a heartbeat
	silences    collections.Map[[]byte, types.BlockInfo]
	awaited     collections.Map[[]byte, types.PublicKey]
	pastHolds   collections.Map[int64, types.PastHold] // by their last height
	leases      collections.Map[[]byte, types.Lease]
	version     collections.Item[uint64]
	migratedAt  collections.Item[uint64]
	notices     collections.Map[[]byte, types.BlockInfo] // nobody has both a notice and a heartbeat
	leavers     collections.Map[[]byte, types.PublicKey] // who may give notice
	unheard     collections.Map[[]byte, types.BlockInfo]
	priorities  collections.Map[uint64, types.ProposerPriorities] // by height
	unpunished  collections.Map[offenceKey, types.Offence]
	former      collections.Map[[]byte, types.FormerSigner]
	// These four are for light clients, and are not exported: a new genesis has other headers.
	setChanges     collections.Map[int64, types.SetChange] // by the first height that the new set signs
	handoffHeaders collections.Map[int64, []byte]          // and those of bridges
	bridges        collections.Map[int64, types.Bridge]
	bridgedSet     collections.Item[types.BridgedSet]
	// These are for evidence in transactions, which is refused below firstHeight: that of the genesis, or of the last record pruned.
	reports       collections.Map[charge, types.Offence]
	answered      collections.Map[charge, int64] // up to this height
	doubleVotes   collections.Map[charge, []byte]
	firstHeight   collections.Item[int64]
	evidenceLimit collections.Item[types.EvidenceLimit]
	// scales has each change of an overlap's scale, by the first height that has it. It is not exported either.
	scales          collections.Map[int64, int64]
	overlapSilences blockInfos
	// cut is what the fee collector holds, by denomination, of which an overlap has had its share.
	cut collections.Map[string, math.Int]
	// firstSource is the module in power before the first handoff. Nothing is stored for staking.
	firstSource collections.Item[string]
	txRules     collections.Item[bool] // stored only while true
}

// New makes a keeper.
func New(cfg Config) *Keeper {
	schema := collections.NewSchemaBuilder(cfg.Store)
	blockInfo := codec.CollValue[types.BlockInfo](cfg.Codec)
	charges := collections.PairKeyCodec(collections.BytesKey, collections.Uint64Key)
	var infos *uptime.Infos
	if cfg.Slashing != nil {
		infos = uptime.NewInfos(cfg.Codec, cfg.Store, *cfg.Slashing, cfg.Lists.FirstKey)
	}
	return &Keeper{
		codec:           cfg.Codec,
		authority:       cfg.Authority,
		consensusParams: cfg.ConsensusParams,
		ownStaking:      cfg.OwnStaking,
		community:       cfg.Community,
		sourceKinds:     cfg.SourceKinds,
		unbondingTime:   cfg.UnbondingTime,
		payroll:         cfg.Payroll,
		lists:           cfg.Lists,
		uptime:          uptime.New(cfg.Codec, cfg.Store),
		slashing:        cfg.Slashing,
		infos:           infos,
		nextUpgrade:     cfg.NextUpgrade,
		scheduleUpgrade: cfg.ScheduleUpgrade,
		signatures:      verified.NewSignatures(),

		changeovers: collections.NewMap(schema, collections.NewPrefix(types.ChangeoversPrefix), "changeovers",
			collections.Uint64Key, codec.CollValue[types.Changeover](cfg.Codec)),
		outlines: collections.NewMap(collections.NewSchemaBuilder(cfg.Store), collections.NewPrefix(types.ChangeoversPrefix), "changeovers",
			collections.Uint64Key, outlineCodec{codec.CollValue[types.Changeover](cfg.Codec)}),
		activeSet: collections.NewItem(schema, collections.NewPrefix(2), "active_set",
			codec.CollValue[types.ActiveSet](cfg.Codec)),
		appHashes: collections.NewMap(schema, collections.NewPrefix(3), "recent_app_hashes",
			collections.Int64Key, codec.CollValue[types.RecentAppHash](cfg.Codec)),
		heartbeats: collections.NewMap(schema, collections.NewPrefix(types.HeartbeatsPrefix), "heartbeats", collections.BytesKey, blockInfo),
		silences:   collections.NewMap(schema, collections.NewPrefix(5), "silences", collections.BytesKey, blockInfo),
		awaited: collections.NewMap(schema, collections.NewPrefix(types.AwaitedPrefix), "awaited",
			collections.BytesKey, codec.CollValue[types.PublicKey](cfg.Codec)),
		backlogged: collections.NewKeySet(schema, collections.NewPrefix(7), "backlogged", collections.BytesKey),
		pastHolds: collections.NewMap(schema, collections.NewPrefix(8), "past_holds",
			collections.Int64Key, codec.CollValue[types.PastHold](cfg.Codec)),
		leases:  collections.NewMap(schema, collections.NewPrefix(types.LeasesPrefix), "leases", collections.BytesKey, codec.CollValue[types.Lease](cfg.Codec)),
		version: collections.NewItem(schema, collections.NewPrefix(types.VersionKey), "version", collections.Uint64Value),
		notices: collections.NewMap(schema, collections.NewPrefix(30), "notices", collections.BytesKey, blockInfo),
		leavers: collections.NewMap(schema, collections.NewPrefix(32), "leavers", collections.BytesKey, codec.CollValue[types.PublicKey](cfg.Codec)),
		unheard: collections.NewMap(schema, collections.NewPrefix(31), "unheard", collections.BytesKey, blockInfo),
		priorities: collections.NewMap(schema, collections.NewPrefix(types.PrioritiesPrefix), "proposer_priorities",
			collections.Uint64Key, codec.CollValue[types.ProposerPriorities](cfg.Codec)),
		unpunished: collections.NewMap(schema, collections.NewPrefix(33), "unpunished",
			collections.TripleKeyCodec(collections.Int64Key, collections.BytesKey, collections.Int64Key), codec.CollValue[types.Offence](cfg.Codec)),
		queued:          collections.NewItem(schema, collections.NewPrefix(56), "queued", codec.CollValue[types.Changeover](cfg.Codec)),
		txRules:         collections.NewItem(schema, collections.NewPrefix(62), "tx_rules", collections.BoolValue),
		former:          collections.NewMap(schema, collections.NewPrefix(94), "former_signers", collections.BytesKey, codec.CollValue[types.FormerSigner](cfg.Codec)),
		setChanges:      collections.NewMap(schema, collections.NewPrefix(90), "set_changes", collections.Int64Key, codec.CollValue[types.SetChange](cfg.Codec)),
		handoffHeaders:  collections.NewMap(schema, collections.NewPrefix(91), "handoff_headers", collections.Int64Key, collections.BytesValue),
		bridges:         collections.NewMap(schema, collections.NewPrefix(130), "bridges", collections.Int64Key, codec.CollValue[types.Bridge](cfg.Codec)),
		bridgedSet:      collections.NewItem(schema, collections.NewPrefix(131), "bridged_set", codec.CollValue[types.BridgedSet](cfg.Codec)),
		reports:         collections.NewMap(schema, collections.NewPrefix(120), "reports", charges, codec.CollValue[types.Offence](cfg.Codec)),
		answered:        collections.NewMap(schema, collections.NewPrefix(121), "answered", charges, collections.Int64Value),
		doubleVotes:     collections.NewMap(schema, collections.NewPrefix(124), "double_votes", charges, collections.BytesValue),
		firstHeight:     collections.NewItem(schema, collections.NewPrefix(122), "first_height", collections.Int64Value),
		evidenceLimit:   collections.NewItem(schema, collections.NewPrefix(123), "evidence_limit", codec.CollValue[types.EvidenceLimit](cfg.Codec)),
		scales:          collections.NewMap(schema, collections.NewPrefix(92), "scales", collections.Int64Key, collections.Int64Value),
		overlapSilences: collections.NewMap(schema, collections.NewPrefix(93), "overlap_silences", collections.BytesKey, blockInfo),
		cut:             collections.NewMap(schema, collections.NewPrefix(110), "cut", collections.StringKey, sdk.IntValue),
		firstSource:     collections.NewItem(schema, collections.NewPrefix(60), "first_source", collections.StringValue),
		migratedAt:      collections.NewItem(schema, collections.NewPrefix(types.MigratedAtKey), "migrated_at", collections.Uint64Value),
	}
}

// withConsensusParams fills in what the SDK leaves out of the contexts for queries and genesis.
func (k *Keeper) withConsensusParams(ctx sdk.Context) (sdk.Context, error) {
	params, err := k.consensusParams.Get(ctx)
	return ctx.WithConsensusParams(params), err
}

func logger(ctx sdk.Context) log.Logger { return ctx.Logger().With("module", "x/"+types.ModuleName) }

func consAddress(address handoff.Address) string { return sdk.ConsAddress(address[:]).String() }
