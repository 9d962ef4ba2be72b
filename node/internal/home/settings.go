package home

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/viper"

	"example.org/changeover/internal/commas"
)

// ConfigTemplate is the node's section of app.toml, to follow the SDK's template.
const ConfigTemplate = `
###############################################################################
###                               Changeover                                ###
###############################################################################

[changeover]

# How the state is kept. "chunked" has IAVL's hashes and proofs, is several times as fast, and can be
# fetched in minutes. "iavl" is the SDK's own, and is used if this is missing, or if the application
# was built without the other. A node that has state in IAVL changes over with the command convert-store.
store = "chunked"

# What holds the transactions that wait for a block. "pool" files them by account, and verifies an ordinary signature
# outside the application's lock. "cometbft" is CometBFT's own mempool. That is used whatever this says if the
# application has a mempool or a CheckTx of its own. Both obey [mempool] in config.toml.
mempool = "pool"

# What a broadcast waits for before it gets code 0. With "block", the transaction is committed, so a client that waits for
# each answer gets one transaction a block. IBC relaying never waits. With "check", code 0 comes at once and promises nothing,
# as on a stock node. If this is empty it is "block".
broadcast-waits-for = ""

# What the chunked store may use for its caches and recent heights, and the blocks between its checkpoints, of which a busy chain skips up to three in four.
# Each checkpoint within pruning-keep-recent takes disk, about as much as the busy part of the state.
store-memory-mb = 1536
checkpoint-interval = 100

# What each block changed is kept this long, up to 2 GB, for peers that are joining or catching up.
keep-changesets = "30m"

# A node that starts so many transactions behind the chain fetches those changes in place of the blocks, and so never has
# those blocks. It never does if min-retain-blocks or pruning asks it to keep history. 0 turns this off.
skip-after-txs = 20000

# The chunked store is served to peers on this port, at the address of p2p.laddr. Open it wherever that one is open.
# The node tells its peers the port. 0 takes any that is free, and -1 serves nothing.
swarm-port = 26661

# Where to fetch state, as "host:port". If there are none, the node uses the ports that its peers announce.
swarm-peers = []

# The most that a node uploads while it is a validator, in MB a second.
swarm-validator-mb = 20

# The part of one core that the RPC spends on the queries of all public addresses together while the node is short of
# CPU. Otherwise they get half of the cores, as they always do with 0. An address is public unless it is this machine's
# or in a private network. Broadcasts are not counted.
rpc-public-share = 0.1

# The node reads all its data to look for damage: when it starts, and then this often.
scrub-interval = "6h"

# It also has each of the application's snapshot extensions, such as CosmWasm's, find all that the state names, and does not
# vote or answer until they have. Turn this off only for an extension that cannot be written out at every height.
check-extensions = true

# The folders in which those extensions keep their files, as patterns relative to the home. What a block
# has written there is synced before the block is committed, so that a loss of power cannot take it.
extension-folders = ["*wasm*", "data/*wasm*", "*/state/wasm", "data/*/state/wasm"]

# Blocks and checkpoints that a peer still needs are kept past their time, for at most this long.
# Blocks are kept only for a peer that config.toml names.
hold-blocks = "1h"

# Keep every light block of the last unbonding period, every handoff header and the
# events of packets, whatever else is pruned. Without them, late relayers cannot cross
# a handoff, and a node that joined by snapshot halts on evidence from before it joined.
archive = true

# If the chain's nodes had pruned blocks before they began to archive: the first height
# that they still have. Otherwise no node is ready until that height is an unbonding period old.
archive-since = 0

# How long every peer must have lacked a packet's event before a joining node is ready without it.
archive-patience = "5m"
`

// StoreKind is how a node keeps the chain's state. Nodes of both kinds share one chain.
type StoreKind string

// The kinds of store.
const (
	ChunkedStore StoreKind = "chunked" // package multistore
	StockStore   StoreKind = "iavl"
)

// MempoolKind is what holds a node's transactions. Nodes of both kinds share one chain.
type MempoolKind string

// The kinds of mempool.
const (
	PoolMempool MempoolKind = "pool" // package pool
	// StockMempool gains an application CometBFT's own CheckTx, with the SDK's check of every signature. It is off because that
	// check holds the application's lock, and room goes to whoever is quickest. Choose it if the pool judges a transaction
	// otherwise than the application's CheckTx would. See journal/one-pool.md.
	StockMempool MempoolKind = "cometbft"
)

// StoreMemoryBytes is what the chunked store may keep in memory.
func (c Settings) StoreMemoryBytes() int64 { return c.StoreMemoryMB << 20 }

// Settings is the [changeover] section of app.toml.
type Settings struct {
	Store              StoreKind     `mapstructure:"store"`
	Mempool            MempoolKind   `mapstructure:"mempool"`
	BroadcastWaitsFor  string        `mapstructure:"broadcast-waits-for"`
	StoreMemoryMB      int64         `mapstructure:"store-memory-mb"`
	CheckpointInterval int64         `mapstructure:"checkpoint-interval"`
	KeepChangesets     time.Duration `mapstructure:"keep-changesets"`
	SkipAfterTxs       int64         `mapstructure:"skip-after-txs"`

	SwarmPort        int      `mapstructure:"swarm-port"`
	SwarmPeers       []string `mapstructure:"swarm-peers"`
	SwarmValidatorMB int64    `mapstructure:"swarm-validator-mb"`

	RPCPublicShare float64 `mapstructure:"rpc-public-share"`

	CheckExtensions  bool     `mapstructure:"check-extensions"`
	ExtensionFolders []string `mapstructure:"extension-folders"`

	ScrubInterval   time.Duration `mapstructure:"scrub-interval"`
	HoldBlocks      time.Duration `mapstructure:"hold-blocks"`
	Archive         bool          `mapstructure:"archive"`
	ArchiveSince    int64         `mapstructure:"archive-since"`
	ArchivePatience time.Duration `mapstructure:"archive-patience"`
}

// ReadSettings fills in the defaults, and refuses what cannot work.
func ReadSettings(settings *viper.Viper) (Settings, error) {
	config := Settings{
		// The chunked store is off unless app.toml names it, as a new home's does: a home from before adoption has its state in
		// IAVL. Name it after convert-store, for the gain that node.Options.ChunkedStore gives. See journal/multistore.md.
		Store: StockStore, Mempool: PoolMempool, StoreMemoryMB: 1536, CheckpointInterval: 100, SwarmPort: 26661, SwarmValidatorMB: 20,
		KeepChangesets: 30 * time.Minute, SkipAfterTxs: 20_000,
		RPCPublicShare: 0.1, ScrubInterval: 6 * time.Hour, HoldBlocks: time.Hour, Archive: true, CheckExtensions: true,
	}
	if err := settings.UnmarshalKey("changeover", &config); err != nil {
		return config, fmt.Errorf("app.toml, [changeover]: %w", err)
	}
	config.SwarmPeers = commas.Split(strings.Join(config.SwarmPeers, ","))
	// A list is decoded over its default, and not in place of it. The template of version 0.1.0 wrote out the first two.
	folders := []string{"*wasm*", "data/*wasm*", "*/state/wasm", "data/*/state/wasm"} // the last two are wasmvm's, under any name
	if config.ExtensionFolders == nil || slices.Equal(config.ExtensionFolders, folders[:2]) {
		config.ExtensionFolders = folders
	}
	if config.Store != ChunkedStore && config.Store != StockStore {
		return config, fmt.Errorf("app.toml, [changeover]: store is %q, and must be %q or %q", config.Store, ChunkedStore, StockStore)
	}
	if config.Mempool != PoolMempool && config.Mempool != StockMempool {
		return config, fmt.Errorf("app.toml, [changeover]: mempool is %q, and must be %q or %q", config.Mempool, PoolMempool, StockMempool)
	}
	config.BroadcastWaitsFor = settings.GetString("changeover.broadcast-waits-for")            // the environment may set it too, as for a test net
	if !slices.Contains([]string{"", "block", "check", "receipt"}, config.BroadcastWaitsFor) { // the last is version 0.3.0's, and now means "block"
		return config, fmt.Errorf(`app.toml, [changeover]: broadcast-waits-for is %q, and must be "block", "check" or empty`, config.BroadcastWaitsFor)
	}
	if config.SwarmValidatorMB <= 0 {
		return config, fmt.Errorf("app.toml, [changeover]: swarm-validator-mb is %d, and must be positive", config.SwarmValidatorMB)
	}
	if config.RPCPublicShare < 0 || config.RPCPublicShare > 1 {
		return config, fmt.Errorf("app.toml, [changeover]: rpc-public-share is %g, and must be from 0 to 1", config.RPCPublicShare)
	}
	if config.ScrubInterval <= 0 {
		return config, fmt.Errorf("app.toml, [changeover]: scrub-interval is %s, and must be positive", config.ScrubInterval)
	}
	return config, nil
}
