// Package homes writes the homes of a small Larkspur network for a benchmark.
package homes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/spf13/viper"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
)

const keepBlocks = 1000

// Each node's ports follow those of the node before it, so that several may share a host.
const (
	P2P = iota
	RPC
	GRPC
	Swarm
	PortsPerNode
)

// Settings are keys of a TOML file, with dots between their parts.
type Settings map[string]any

// Network is a chain whose keys and genesis follow from its population's seed. Every node lists every other.
type Network struct {
	People     population.Population
	Hosts      []string // the validators', and then those of nodes that join
	Validators int
	Balances   []banktypes.Balance // beside the population's own
	FirstPort  int
}

// Address is where a node serves something.
func (n Network) Address(node, service int) string {
	return net.JoinHostPort(n.Hosts[node], strconv.Itoa(n.port(node, service)))
}

// Write runs the program's init in dir, and then gives the home a node's keys, peers and settings.
func (n Network) Write(ctx context.Context, node int, program, dir string, comet, app Settings) error {
	if output, err := exec.CommandContext(ctx, program, "init", "bench", "--home", dir).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", program, err, output)
	}
	config := func(name string) string { return filepath.Join(dir, "config", name) }
	privval.NewFilePV(ValidatorKey(n.People.Seed, node), config("priv_validator_key.json"), filepath.Join(dir, "data", "priv_validator_state.json")).Save()
	return errors.Join(
		n.nodeKey(node).SaveAs(config("node_key.json")),
		n.writeGenesis(config("genesis.json")),
		edit(config("config.toml"), n.cometSettings(node), comet),
		edit(config("app.toml"), n.appSettings(node), app),
	)
}

func (n Network) port(node, service int) int { return n.FirstPort + PortsPerNode*node + service }

// listen is open to other machines only if they are to reach this one by more than loopback.
func (n Network) listen(node, service int) string {
	if net.ParseIP(n.Hosts[node]).IsLoopback() {
		return n.Address(node, service)
	}
	return fmt.Sprint("0.0.0.0:", n.port(node, service))
}

// ValidatorKey is a node's consensus key.
func ValidatorKey(seed uint64, node int) crypto.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "validator %d %d", seed, node))
}

func (n Network) nodeKey(node int) *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "node %d %d", n.People.Seed, node))}
}

func (n Network) writeGenesis(path string) error {
	var validators []crypto.PubKey
	for i := range n.Validators {
		validators = append(validators, ValidatorKey(n.People.Seed, i).PubKey())
	}
	genesis, err := larkspurtest.NewGenesis(n.People, n.Balances, validators...)
	if err != nil {
		return err
	}
	genesis.GenesisTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC) // the same on every machine
	genesis.Consensus.Params.Evidence.MaxAgeNumBlocks = keepBlocks               // the SDK prunes nothing younger
	return genesis.SaveAs(path)
}

func (n Network) cometSettings(node int) Settings {
	var peers []string
	for i := range n.Hosts {
		if i != node {
			peers = append(peers, p2p.IDAddressString(n.nodeKey(i).ID(), n.Address(i, P2P)))
		}
	}
	return Settings{
		"rpc.laddr":                            "tcp://" + n.listen(node, RPC),
		"rpc.pprof_laddr":                      "",
		"p2p.laddr":                            "tcp://" + n.listen(node, P2P),
		"p2p.persistent_peers":                 strings.Join(peers, ","),
		"p2p.persistent_peers_max_dial_period": "1s",
		"p2p.pex":                              false,
		"p2p.addr_book_strict":                 false,
		"p2p.allow_duplicate_ip":               true,
	}
}

func (n Network) appSettings(node int) Settings {
	return Settings{
		"min-retain-blocks":     keepBlocks,
		"grpc.address":          fmt.Sprint("127.0.0.1:", n.port(node, GRPC)),
		"changeover.swarm-port": n.port(node, Swarm),
	}
}

func edit(path string, usual, given Settings) error {
	file := viper.New()
	file.SetConfigFile(path)
	if err := file.ReadInConfig(); err != nil {
		return err
	}
	maps.Copy(usual, given)
	for key, value := range usual {
		file.Set(key, value)
	}
	return file.WriteConfig()
}
