package rehearsal

import (
	"cmp"
	"context"
	"errors"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"changeover/audit/record"
	"changeover/rehearsal/genesis"
	"changeover/rehearsal/home"
	"changeover/rehearsal/layout"
	"changeover/rehearsal/wire"
	"changeover/relay"
)

// stepLimit is for a step of the set-up, which takes some fifteen blocks at most.
func (n *Network) stepLimit() time.Duration { return 3*time.Minute + 40*n.Scenario.Chain.BlockTime }

// Start brings up every chain with its endpoint and the observer, opens the
// links, and writes endpoints.json. No relayer, courier or new node runs yet.
func (n *Network) Start(ctx context.Context) error {
	s, l := n.Scenario, n.Layout
	n.narrator.say("%s: %d old and %d new validators, %s of state, %d linked chains; %d processes in all",
		s.Name, s.Chain.Validators, s.Hub.Validators, humanize.Bytes(uint64(s.Chain.StateBytes)), s.Links.Chains, len(l.Processes))
	if err := n.writeGenesis(ctx); err != nil {
		return err
	}
	if err := n.writeManifest(); err != nil {
		return err
	}
	if err := n.openRoutes(); err != nil {
		return err
	}
	if err := n.launch(l.Role(layout.Observer, layout.Gateway)...); err != nil {
		return err
	}
	for _, chain := range l.Chains() {
		if err := n.startFounders(chain); err != nil {
			return err
		}
	}
	if err := n.awaitBlocks(ctx); err != nil {
		return err
	}
	n.narrator.say("every chain is making blocks; opening links")
	if err := n.openLinks(ctx); err != nil {
		return err
	}
	if err := n.writeEndpoints(); err != nil {
		return err
	}
	n.narrator.say("links are open; any client can join in through %s", n.path(endpointsFile))
	return nil
}

func (n *Network) openRoutes() error {
	fronts, err := n.enlistAccomplices()
	if err != nil {
		return err
	}
	for _, route := range n.Layout.Routes {
		target := cmp.Or(fronts[route.Target], route.Target)
		if _, err := n.wire.Open(wire.Route{From: route.From, To: route.To, Listen: route.Listen, Target: target}); err != nil {
			return err
		}
	}
	return nil
}

// StartCarriers starts the relayers and the couriers.
func (n *Network) StartCarriers() error {
	return n.launch(n.Layout.Role(layout.Relayer, layout.Courier)...)
}

func (n *Network) writeGenesis(ctx context.Context) error {
	hubDefaults, hubErr := genesis.Defaults(ctx, n.binaries.hub)
	linkDefaults, linkErr := genesis.Defaults(ctx, n.binaries.link)
	if err := errors.Join(hubErr, linkErr); err != nil {
		return err
	}
	builder := genesis.Builder{Scenario: n.Scenario, Layout: n.Layout, Time: time.Now()}
	n.genesis = map[string][]byte{}
	var errs []error
	keep := func(chain layout.Chain) func([]byte, error) {
		return func(file []byte, err error) {
			n.genesis[chain.ID] = file
			errs = append(errs, err, record.WriteGenesis(record.Dir(n.out), chain.ID, file))
		}
	}
	keep(n.Layout.Chain)(builder.Chain())
	keep(n.Layout.Hub)(builder.Hub(hubDefaults))
	for i, link := range n.Layout.Links {
		keep(link)(builder.Link(i, linkDefaults))
	}
	return errors.Join(errs...)
}

// startFounders starts the nodes that follow a chain from its genesis.
func (n *Network) startFounders(chain layout.Chain) error {
	for _, node := range chain.Nodes {
		if node.Joins() {
			continue
		}
		if err := n.homeOf(chain, node).Write(n.Home(node)); err != nil {
			return err
		}
		if err := n.launch(node); err != nil {
			return err
		}
	}
	return nil
}

// startJoiners starts the new nodes, empty but for a header to trust.
func (n *Network) startJoiners(trusted *cmttypes.LightBlock) error {
	for _, node := range n.Layout.Chain.Nodes {
		if !node.Joins() {
			continue
		}
		settings := n.homeOf(n.Layout.Chain, node)
		settings.StateSync.TrustHeight, settings.StateSync.TrustHash = trusted.Height, trusted.Hash()
		if err := settings.Write(n.Home(node)); err != nil {
			return err
		}
		if err := n.launch(node); err != nil {
			return err
		}
	}
	return nil
}

func (n *Network) homeOf(chain layout.Chain, node *layout.Process) home.Node {
	settings := home.Node{Process: node, GasPrice: chain.GasPrice(), Genesis: n.genesis[chain.ID], Pace: home.PaceFor(n.blockTime(chain))}
	if chain.ID == n.Layout.Chain.ID {
		settings.Retention = home.RetentionFor(n.Scenario.Chain)
		settings.NoArchive = !n.Scenario.Chain.Archive
		settings.StateSync = home.StateSync{
			RPC:         node.Via(chain.Gateway.RPC),
			TrustPeriod: (genesis.UnbondingTime(n.Scenario) / 3 * 2).String(),
		}
	}
	return settings
}

func (n *Network) blockTime(chain layout.Chain) time.Duration {
	if chain.ID == n.Layout.Chain.ID {
		return n.Scenario.Chain.BlockTime
	}
	return genesis.StockBlockTime
}

// awaitBlocks waits for every chain's second block, the first whose header commits to any state.
func (n *Network) awaitBlocks(ctx context.Context) error {
	const generatedBytesPerSecond = 500_000
	limit := n.stepLimit() + time.Duration(n.Scenario.Chain.StateBytes/generatedBytesPerSecond)*time.Second
	group, ctx := errgroup.WithContext(ctx)
	for _, chain := range n.Layout.Chains() {
		group.Go(func() error {
			suspects := []*layout.Process{chain.Nodes[0], chain.Gateway}
			return n.step(ctx, "waiting for the first blocks of "+chain.ID, limit, suspects, func(ctx context.Context) error {
				endpoint, err := relay.Dial(chain.ID, chain.Gateway.RPC)
				if err == nil {
					_, err = endpoint.WaitFor(ctx, 2)
				}
				return err
			})
		})
	}
	return group.Wait()
}
