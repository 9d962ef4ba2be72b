package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"example.org/changeover/lab/bench/internal/homes"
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

func (h home) network() homes.Network {
	return homes.Network{People: h.people(), Hosts: h.hosts, Validators: h.validators, FirstPort: h.firstPort}
}

func (h home) rpc(index int) string { return h.network().Address(index, homes.RPC) }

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
	comet, app := homes.Settings{}, homes.Settings{}
	if h.index >= h.validators {
		trusted, err := dial(h.rpc(0)).Header(ctx, nil)
		if err != nil {
			return fmt.Errorf("a node that joins needs a header to trust: %w", err)
		}
		comet["statesync.enable"] = true
		comet["statesync.rpc_servers"] = "http://" + h.rpc(0) + ",http://" + h.rpc(h.validators-1)
		comet["statesync.trust_height"], comet["statesync.trust_hash"] = trusted.Header.Height, trusted.Header.Hash().String()
	}
	for key, value := range h.settings {
		app[key] = value
	}
	defer syscall.Sync() // the power may be cut next
	return h.network().Write(ctx, h.index, h.program, h.dir, comet, app)
}
