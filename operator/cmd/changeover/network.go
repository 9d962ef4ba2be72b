package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"example.org/changeover/internal/admit"
	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/tool/cmdline"
	"example.org/changeover/operator/courier"
	"example.org/changeover/operator/dashboard/gather"
)

// networkFlags say where the chains are, in the same way for every command that reads them.
type networkFlags struct {
	chain, provider, links admit.Addresses
	config, rehearsal      string

	courier *courier.Config // once read
}

const networkHelp = `Say where the chains are in one of three ways: with --node, --provider and --link; with a
courier's --config; or with the folder of a running --rehearsal. The default is a node on this machine.`

func (f *networkFlags) addTo(cmd *cobra.Command) {
	flags := cmd.PersistentFlags()
	flags.Var(&f.chain, "node", "the `RPC` address of a node of the chain that changes hands; more are tried in turn")
	flags.Var(&f.provider, "provider", "the `RPC` address of a node of the provider")
	flags.Var(&f.links, "link", "the `RPC` address of a linked chain; repeat it for each")
	flags.StringVar(&f.config, "config", "", "a courier's TOML `FILE`, which names them all")
	flags.StringVar(&f.rehearsal, "rehearsal", "", "the `DIR` that a running rehearsal was given as --out")
	cmdline.Must(cmd.MarkPersistentFlagFilename("config", "toml"))
	cmdline.Must(cmd.MarkPersistentFlagDirname("rehearsal"))
}

// dial finds the chains. With none named, the chain is sought at the fallback's endpoints, or else on this machine.
func (f *networkFlags) dial(ctx context.Context, fallback ...string) (network gather.Network, err error) {
	switch byAddress := len(f.chain)+len(f.provider)+len(f.links) > 0; {
	case f.config != "" && f.rehearsal != "", byAddress && f.config+f.rehearsal != "":
		err = errors.New("the chains are named twice: give only one of --config, --rehearsal, and --node with --provider and --link")
	case f.config != "":
		network, err = f.fromCourier()
	case f.rehearsal != "":
		network, err = f.fromRehearsal()
	case len(f.chain) > 0:
		network, err = f.fromAddresses(ctx, f.chain)
	case len(fallback) > 0:
		network, err = f.fromAddresses(ctx, fallback)
	default:
		network, err = f.fromAddresses(ctx, []string{"http://localhost:26657"})
	}
	if err != nil {
		return network, cmdline.BadInput(err)
	}
	return network, nil
}

func (f *networkFlags) fromAddresses(ctx context.Context, chain []string) (network gather.Network, err error) {
	network.Servers = chain
	if network.Chain, err = gather.Dial(ctx, chain...); err != nil {
		return network, fmt.Errorf("--node: %w", err)
	}
	if len(f.provider) > 0 {
		if network.Provider, err = gather.Dial(ctx, f.provider...); err != nil {
			return network, fmt.Errorf("--provider: %w", err)
		}
		if network.Provider.ID() == network.Chain.ID() {
			return network, fmt.Errorf("--provider: that is %s itself: name a node of the provider", network.Chain.ID())
		}
	}
	for _, address := range f.links {
		link, err := gather.Dial(ctx, address)
		if err != nil {
			return network, fmt.Errorf("--link: %w", err)
		}
		network.Links = append(network.Links, link)
	}
	return network, nil
}

func (f *networkFlags) fromCourier() (gather.Network, error) {
	config, err := loadCourier(f.config)
	if err != nil {
		return gather.Network{}, err
	}
	f.courier = &config
	return dialAll(append([]courier.ChainConfig{config.Chain, config.Provider}, config.Links...))
}

func (f *networkFlags) fromRehearsal() (gather.Network, error) {
	var endpoints struct {
		Chains []struct{ ID, RPC string } // the chain, the provider, and then the linked chains
	}
	text, err := os.ReadFile(filepath.Join(f.rehearsal, "endpoints.json"))
	if err == nil {
		err = json.Unmarshal(text, &endpoints)
	}
	if err == nil && len(endpoints.Chains) < 2 {
		err = errors.New("its endpoints.json lacks the chain or the provider")
	}
	if err != nil {
		return gather.Network{}, fmt.Errorf("--rehearsal: %w: name the --out of a rehearsal, once its network is up", err)
	}
	var chains []courier.ChainConfig
	for _, chain := range endpoints.Chains {
		chains = append(chains, courier.ChainConfig{ID: chain.ID, RPC: []string{chain.RPC}})
	}
	return dialAll(chains)
}

// dialAll takes the chain, the provider, which may be blank, and then the linked chains.
func dialAll(configs []courier.ChainConfig) (_ gather.Network, err error) {
	chains := make([]*ibcclient.Chain, len(configs))
	for i, config := range configs {
		if config.ID == "" {
			continue
		}
		if chains[i], err = ibcclient.Dial(config.ID, config.RPC...); err != nil {
			return gather.Network{}, err
		}
	}
	return gather.Network{Chain: chains[0], Servers: configs[0].RPC, Provider: chains[1], Links: chains[2:]}, nil
}

// addFollowFlag adds the flag that names nodes to follow one by one, and returns what reads it.
func addFollowFlag(cmd *cobra.Command) func() ([]gather.Node, error) {
	addresses := new(admit.Addresses)
	cmd.Flags().Var(addresses, "follow", "the `RPC` address of a node whose progress in fetching state is to be shown; repeat it for each")
	return func() (nodes []gather.Node, _ error) {
		for i, name := range admit.Names(*addresses) {
			address := (*addresses)[i]
			if _, err := admit.Dial(address); err != nil {
				return nil, cmdline.BadInput(fmt.Errorf("--follow: %w: write one such as http://localhost:26657", err))
			}
			nodes = append(nodes, gather.Node{Name: name, RPC: address})
		}
		return nodes, nil
	}
}
