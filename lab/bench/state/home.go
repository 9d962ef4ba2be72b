package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/spf13/viper"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

const keepBlocks = 1000

// Each node's ports follow those of the node before it, so that several may share a host.
const (
	p2pPort = iota
	rpcPort
	grpcPort
	swarmPort
	portsPerNode
)

// home is a node's folder: what `larkspurd init` writes, and then the keys and peers that the seed gives.
type home struct {
	size
	dir, program string
	firstPort    int
	settings     map[string]string

	hosts             []string // the validators', and then those of nodes that join
	validators, index int
}

func (h *home) bind(flags *pflag.FlagSet, gigabytes float64) {
	h.size.bind(flags, gigabytes)
	flags.StringVar(&h.dir, "dir", "", "the node's home, which must not exist")
	flags.StringVar(&h.program, "larkspurd", filepath.Join(filepath.Dir(must(os.Executable())), "larkspurd"), "the node's program")
	flags.IntVar(&h.firstPort, "port", 9000, "the first of the ports to use")
	flags.StringToStringVar(&h.settings, "set", nil, "settings of app.toml, such as changeover.checkpoint-interval=5")
}

func homeCommand() *cobra.Command {
	var h home
	cmd := &cobra.Command{
		Use:   "home",
		Short: "Write the home of one node of a small chain, to be started by hand",
		Long:  "Each machine runs the same line but for --index. For a node that is no validator, the chain must be running: it will join.",
		RunE:  func(cmd *cobra.Command, _ []string) error { return h.write(cmd.Context()) },
	}
	h.bind(cmd.Flags(), 2)
	cmd.Flags().StringSliceVar(&h.hosts, "hosts", nil, "of all nodes, the validators first")
	cmd.Flags().IntVar(&h.validators, "validators", 4, "how many of the hosts are validators")
	cmd.Flags().IntVar(&h.index, "index", 0, "this node's place among the hosts")
	return cmd
}

func validatorKey(seed uint64, index int) crypto.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "validator %d %d", seed, index))
}

func (h home) nodeKey(index int) *p2p.NodeKey {
	return &p2p.NodeKey{PrivKey: ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "node %d %d", h.seed, index))}
}

func (h home) port(index, service int) string {
	return strconv.Itoa(h.firstPort + portsPerNode*index + service)
}

func (h home) address(index, service int) string {
	return net.JoinHostPort(h.hosts[index], h.port(index, service))
}

// listen is open to other machines only if they are to reach this one by more than loopback.
func (h home) listen(service int) string {
	if net.ParseIP(h.hosts[h.index]).IsLoopback() {
		return h.address(h.index, service)
	}
	return net.JoinHostPort("0.0.0.0", h.port(h.index, service))
}

func (h home) path(elements ...string) string {
	return filepath.Join(h.dir, filepath.Join(elements...))
}

func (h home) write(ctx context.Context) error {
	if _, err := os.Stat(h.dir); h.dir == "" || err == nil {
		return errors.New("--dir must name a folder that does not exist yet")
	}
	if h.index < 0 || h.index >= len(h.hosts) || h.validators < 1 || h.validators > len(h.hosts) {
		return errors.New("--hosts must have an entry for --index, and for each validator")
	}
	comet, err := h.cometSettings(ctx)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, h.program, "init", "bench", "--home", h.dir).CombinedOutput(); err != nil {
		return fmt.Errorf("%s init: %w: %s", h.program, err, output)
	}
	privval.NewFilePV(validatorKey(h.seed, h.index), h.path("config", "priv_validator_key.json"), h.path("data", "priv_validator_state.json")).Save()
	defer syscall.Sync() // the power may be cut next
	return errors.Join(
		h.nodeKey(h.index).SaveAs(h.path("config", "node_key.json")),
		h.writeGenesis(),
		edit(h.path("config", "config.toml"), comet),
		edit(h.path("config", "app.toml"), h.appSettings()),
	)
}

func (h home) writeGenesis() error {
	var validators []crypto.PubKey
	for i := range h.validators {
		validators = append(validators, validatorKey(h.seed, i).PubKey())
	}
	genesis, err := larkspurtest.NewGenesis(h.people(), validators...)
	if err != nil {
		return err
	}
	genesis.GenesisTime = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC) // the same on every machine
	genesis.Consensus.Params.Evidence.MaxAgeNumBlocks = keepBlocks               // the SDK prunes nothing younger
	return genesis.SaveAs(h.path("config", "genesis.json"))
}

func (h home) cometSettings(ctx context.Context) (map[string]any, error) {
	var peers []string
	for i := range h.hosts {
		if i != h.index {
			peers = append(peers, p2p.IDAddressString(h.nodeKey(i).ID(), h.address(i, p2pPort)))
		}
	}
	settings := map[string]any{
		"rpc.laddr":                            "tcp://" + h.listen(rpcPort),
		"rpc.pprof_laddr":                      "",
		"p2p.laddr":                            "tcp://" + h.listen(p2pPort),
		"p2p.persistent_peers":                 strings.Join(peers, ","),
		"p2p.persistent_peers_max_dial_period": "1s",
		"p2p.pex":                              false,
		"p2p.addr_book_strict":                 false,
		"p2p.allow_duplicate_ip":               true,
	}
	if h.index < h.validators {
		return settings, nil
	}
	trusted, err := dial(h.address(0, rpcPort)).Header(ctx, nil)
	if err != nil {
		return nil, fmt.Errorf("a node that joins needs a header to trust: %w", err)
	}
	settings["statesync.enable"] = true
	settings["statesync.rpc_servers"] = "http://" + h.address(0, rpcPort) + ",http://" + h.address(h.validators-1, rpcPort)
	settings["statesync.trust_height"], settings["statesync.trust_hash"] = trusted.Header.Height, trusted.Header.Hash().String()
	return settings, nil
}

func (h home) appSettings() map[string]any {
	settings := map[string]any{
		"min-retain-blocks":     keepBlocks,
		"grpc.address":          "127.0.0.1:" + h.port(h.index, grpcPort),
		"changeover.swarm-port": h.firstPort + portsPerNode*h.index + swarmPort,
	}
	for key, value := range h.settings {
		settings[key] = value
	}
	return settings
}

func edit(path string, settings map[string]any) error {
	file := viper.New()
	file.SetConfigFile(path)
	if err := file.ReadInConfig(); err != nil {
		return err
	}
	for key, value := range settings {
		file.Set(key, value)
	}
	return file.WriteConfig()
}
