// Package home writes a node's home folder: its keys, genesis and settings.
// The files name only what differs from the defaults, except for a team's own daemon.
package home

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	cmtconfig "github.com/cometbft/cometbft/config"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	"github.com/cometbft/cometbft/privval"
	"github.com/pelletier/go-toml/v2"

	"example.org/changeover/internal/larkspur/daemon"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/node/nodetest"
)

// Node is everything that goes into one home.
type Node struct {
	*layout.Process
	GasPrice     string
	Genesis      []byte
	Pace         Pace
	Retention    Retention
	StateSync    StateSync
	NoArchive    bool
	StockMempool bool
	Public       Public
	Daemon       *scenario.Daemon // nil unless it runs a team's own
}

// StateSync says how a node fetches state. The zero value is for one that never does.
type StateSync struct {
	RPC         string // host:port of the chain's public endpoint
	TrustPeriod string
	// These are for a stock node that joins. Ours are given theirs by flags.
	TrustHeight int64
	TrustHash   []byte
}

type table = map[string]any

// Write fills a home, and leaves alone any data that it has.
func (n Node) Write(dir string) error {
	key := n.ConsensusKey()
	signer := privval.FilePVKey{Address: key.PubKey().Address(), PubKey: key.PubKey(), PrivKey: key}
	verbatim := func(any) ([]byte, error) { return n.Genesis, nil }
	const signState = "data/priv_validator_state.json"
	var err error
	if kept, absent := os.Stat(filepath.Join(dir, signState)); absent != nil || kept.Size() == 0 {
		err = write(dir, signState, cmtjson.Marshal, privval.FilePVLastSignState{})
	}
	comet := n.cometConfig()
	if n.Daemon != nil { // an application reads the file among its options, where a missing key is empty
		defaults, failure := cometDefaults()
		comet, err = overlay(defaults, comet), errors.Join(err, failure)
	}
	return errors.Join(
		err,
		write(dir, "config/genesis.json", verbatim, nil),
		write(dir, "config/config.toml", toml.Marshal, comet),
		write(dir, "config/app.toml", toml.Marshal, n.appConfig()),
		write(dir, "config/node_key.json", cmtjson.Marshal, n.NodeKey()),
		write(dir, "config/priv_validator_key.json", cmtjson.Marshal, signer),
	)
}

// cometDefaults reads CometBFT's whole default file, which it can only write to a disk.
func cometDefaults() (defaults table, err error) {
	dir, err := os.MkdirTemp("", "defaults")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "config.toml")
	cmtconfig.WriteConfigFile(path, cmtconfig.DefaultConfig())
	text, err := os.ReadFile(path)
	if err == nil {
		err = toml.Unmarshal(text, &defaults)
	}
	return defaults, err
}

func (n Node) cometConfig() table {
	const bytesPerSecond = 100 << 20
	return table{
		"moniker": n.Name,
		"rpc": table{
			"laddr":                    "tcp://" + n.Host.Bind(n.RPC),
			"pprof_laddr":              n.Profiler,
			"max_request_batch_size":   100,
			"max_open_connections":     n.Public.MostConnections(),
			"max_subscription_clients": cmp.Or(n.Public.Websockets, 100),
			"max_body_bytes":           8 << 20, // a path of headers of a large set
		},
		"p2p": table{
			"laddr":                            "tcp://" + n.Host.Bind(n.P2P),
			"persistent_peers":                 n.peers(),
			"persistent_peers_max_dial_period": "1s",
			"pex":                              len(n.Seeds) > 0,
			"seeds":                            n.seeds(),
			"external_address":                 n.externalAddress(),
			"addr_book_strict":                 false,
			"allow_duplicate_ip":               true,
			"max_num_inbound_peers":            n.inboundPeers(),
			"unconditional_peer_ids":           ids(n.Peers...),
			"private_peer_ids":                 ids(n.Shields),
			"flush_throttle_timeout":           n.Pace.Flush.String(),
			"send_rate":                        bytesPerSecond,
			"recv_rate":                        bytesPerSecond,
		},
		"mempool": table{"size": 100_000, "cache_size": 200_000, "max_tx_bytes": 4 << 20},
		"consensus": table{
			"timeout_propose":            n.Pace.Propose.String(),
			"timeout_prevote":            n.Pace.Vote.String(),
			"timeout_precommit":          n.Pace.Vote.String(),
			"timeout_commit":             n.Pace.Commit.String(),
			"peer_gossip_sleep_duration": n.Pace.Gossip.String(),
		},
		"statesync": n.StateSync.config(),
	}
}

// inboundPeers is on top of the node's own peers, which it always takes.
func (n Node) inboundPeers() int {
	if len(n.Sentries) > 0 {
		return 0
	}
	return 40 + n.Public.ExtraPeers
}

func ids(nodes ...*layout.Process) string {
	var ids []string
	for _, node := range nodes {
		if node != nil {
			ids = append(ids, string(node.NodeKey().ID()))
		}
	}
	return strings.Join(ids, ",")
}

func (n Node) peers() string {
	var addresses []string
	for _, peer := range n.Peers {
		addresses = append(addresses, fmt.Sprintf("%s@%s", peer.NodeKey().ID(), n.Via(peer.P2P)))
	}
	return strings.Join(addresses, ",")
}

func (n Node) seeds() string {
	var addresses []string
	for _, seed := range n.Seeds {
		addresses = append(addresses, fmt.Sprintf("%s@%s", seed.NodeKey().ID(), seed.PublicP2P()))
	}
	return strings.Join(addresses, ",")
}

// externalAddress is what seed nodes pass on, since the node may listen on every interface.
func (n Node) externalAddress() string {
	if len(n.Seeds) == 0 {
		return ""
	}
	return n.PublicP2P()
}

// swarmPeers is empty where the node can go by what its peers announce, strangers too, as it does by default.
func (n Node) swarmPeers() (addresses []string) {
	proxied := func(peer *layout.Process) bool { return n.Via(peer.P2P) != peer.P2P }
	if n.Door == "" && (len(n.Seeds) > 0 || n.Public.ExtraPeers > 0 && !slices.ContainsFunc(n.Peers, proxied)) {
		return nil
	}
	for _, peer := range slices.Concat(n.Peers, n.Servers) {
		if peer.Swarm != "" {
			addresses = append(addresses, n.Via(peer.Swarm))
		}
	}
	return addresses
}

func (s StateSync) config() table {
	if s.RPC == "" {
		return table{}
	}
	config := table{
		"rpc_servers":  fmt.Sprintf("http://%[1]s,http://%[1]s", s.RPC), // the light client wants a witness
		"trust_period": s.TrustPeriod,
	}
	if s.TrustHeight > 0 {
		maps.Copy(config, table{"enable": true, "trust_height": s.TrustHeight, "trust_hash": fmt.Sprintf("%X", s.TrustHash), "discovery_time": "5s"})
	}
	return config
}

func (n Node) appConfig() table {
	defaults := daemon.AppConfig()
	config := table{
		"minimum-gas-prices": n.GasPrice,
		"min-retain-blocks":  n.Retention.Blocks,
		"pruning":            "nothing",
		"grpc":               table{"address": n.Host.Bind(n.GRPC)},
		// The SDK takes a missing key to mean zero, and not the default.
		"iavl-cache-size":       defaults.IAVLCacheSize,
		"iavl-disable-fastnode": defaults.IAVLDisableFastNode,
		"state-sync": table{
			"snapshot-interval":    n.Retention.SnapshotInterval,
			"snapshot-keep-recent": n.Retention.Snapshots,
		},
	}
	if n.Retention.States > 0 {
		config["pruning"], config["pruning-keep-recent"], config["pruning-interval"] = "custom", fmt.Sprint(n.Retention.States), "10"
	}
	switches := nodetest.FastSwitches(n.Fast)
	switches["mempool"] = n.Fast && !n.StockMempool && n.Daemon.AllowsFastMempool()
	own := table{"store": "chunked", "archive": !n.NoArchive, "fast": switches}
	if n.Public == (Public{}) {
		own["rpc-public-share"] = 0 // every client is the rehearsal's own, whatever its machine's address
	}
	if n.StockMempool {
		own["mempool"] = string(scenario.StockMempool)
	}
	if n.StockStore {
		own["store"] = "iavl"
	}
	if _, port, err := net.SplitHostPort(n.Swarm); err == nil {
		own["swarm-port"], _ = strconv.Atoi(port)
		own["swarm-peers"] = n.swarmPeers()
	}
	if n.Daemon != nil && n.Daemon.Fork != nil {
		own["archive-patience"] = ForkPatience.String()
	}
	config["changeover"] = own
	if n.Daemon != nil {
		return overlay(n.Daemon.AppConfig, config)
	}
	return config
}

// overlay keeps whatever settings of a daemon's own ours do not name.
func overlay(under, over table) table {
	merged := table{}
	maps.Copy(merged, under)
	for key, value := range over {
		if section, isSection := value.(table); isSection {
			below, _ := under[key].(table)
			value = overlay(below, section)
		}
		merged[key] = value
	}
	return merged
}

func write(dir, name string, marshal func(any) ([]byte, error), value any) error {
	content, err := marshal(value)
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	path := filepath.Join(dir, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}
