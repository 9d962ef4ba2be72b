package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/home"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/wire"
)

// stepLimit is for a step of the set-up, which takes some fifteen blocks at most.
func (n *Network) stepLimit() time.Duration { return 3*time.Minute + 40*n.Scenario.Chain.BlockTime }

// genesisLimit allows for a node on the stock store.
func (n *Network) genesisLimit() time.Duration {
	const generatedBytesPerSecond = 500_000
	return n.stepLimit() + time.Duration(n.Scenario.Chain.StateBytes/generatedBytesPerSecond)*time.Second
}

// Start brings up every chain with its endpoint and the observer, opens the
// links, and writes endpoints.json. No relayer, courier or new node runs yet.
func (n *Network) Start(ctx context.Context) error {
	s, l := n.Scenario, n.Layout
	n.narrator.say("%s: %d old and %d new validators, %s of state, %d linked chains; %d processes on %s",
		s.Name, s.Chain.Validators, s.Hub.Validators, humanize.Bytes(uint64(s.Chain.StateBytes)), s.Links.Chains, len(l.Processes),
		english.Plural(len(n.hosts), "machine", ""))
	if err := errors.Join(n.writeGenesis(ctx), n.writeManifest()); err != nil {
		return err
	}
	err := n.step(ctx, "generating the state", n.genesisLimit(), l.Chain.Nodes[:1], func(ctx context.Context) error {
		return chainsFounded.pass(ctx, n, time.Now())
	})
	if err != nil {
		return err
	}
	if err := stateGenerated.pass(ctx, n, time.Now()); err != nil {
		return err
	}
	if err := n.awaitBlocks(ctx); err != nil {
		return err
	}
	n.narrator.say("every chain is making blocks; opening links")
	if err := n.openLinks(ctx); err != nil {
		return err
	}
	n.learnLinks(n.openedLinks()) // other hosts do when the carriers start
	if err := n.writeEndpoints(); err != nil {
		return err
	}
	n.narrator.say("links are open; any client can join in through %s", n.path(endpointsFile))
	return nil
}

// startChains is this host's share of that.
func (n *Network) startChains(ctx context.Context, founded time.Time) error {
	if err := errors.Join(os.WriteFile(n.foundingMark(founded), nil, 0o600), n.enlistAccomplices()); err != nil {
		return err
	}
	for _, route := range n.Layout.Routes {
		if route.From.Host.Name != n.host.Name {
			continue
		}
		if _, err := n.wire.Open(wire.Route{From: route.From.Name, To: route.To.Name, Listen: route.Listen, Target: route.Target}); err != nil {
			return err
		}
	}
	if err := n.launch(n.Layout.Role(layout.Observer, layout.Gateway, layout.Seed)...); err != nil {
		return err
	}
	for _, chain := range n.Layout.Chains() {
		if err := n.startNodes(ctx, chain, func(p *layout.Process) bool { return !p.Joins() }); err != nil {
			return err
		}
	}
	return n.holdFounders(ctx)
}

// holdFounders freezes each of this host's first nodes of the chain once it has built its
// state, until all have. That can take minutes, and twice as long on one machine as on another. The
// quickest two-thirds would otherwise start alone, and prune the blocks that the rest need.
func (n *Network) holdFounders(ctx context.Context) error {
	var group errgroup.Group
	for _, node := range n.heldAtGenesis() {
		group.Go(func() error {
			rpc, err := rpchttp.New("http://"+node.RPC, "/websocket")
			if err != nil {
				return err
			}
			defer n.PauseProcess(node)
			return poll(ctx, 100*time.Millisecond, func() (bool, error) {
				_, err := rpc.NetInfo(ctx) // it has no peers to tell of until CometBFT runs
				return err == nil, nil
			})
		})
	}
	return group.Wait()
}

func (n *Network) releaseFounders(context.Context, time.Time) error {
	for _, node := range n.heldAtGenesis() {
		n.ResumeProcess(node)
	}
	return nil
}

func (n *Network) heldAtGenesis() []*layout.Process {
	return slices.DeleteFunc(n.own(n.Layout.Chain.Nodes), func(p *layout.Process) bool { return p.Joins() || n.returning })
}

// StartCarriers starts the relayers, the couriers and the watchers.
func (n *Network) StartCarriers() error { return linksOpened.pass(n.life, n, n.openedLinks()) }

func genesisKey(chain layout.Chain) string { return "genesis/" + chain.ID }

// writeGenesis keeps each chain's in the record, and states it for the hosts that have its nodes.
func (n *Network) writeGenesis(ctx context.Context) error {
	hubDefaults, hubErr := genesis.Defaults(ctx, n.binaries.hub)
	linkDefaults, linkErr := genesis.Defaults(ctx, n.binaries.link)
	if err := errors.Join(hubErr, linkErr); err != nil {
		return err
	}
	builder := genesis.Builder{Scenario: n.Scenario, Layout: n.Layout, Time: time.Now()}
	var errs []error
	keep := func(chain layout.Chain) func([]byte, error) {
		return func(file []byte, err error) {
			errs = append(errs, err, record.WriteGenesis(record.Dir(n.out), chain.ID, file), n.member.State(ctx, genesisKey(chain), file))
		}
	}
	keep(n.Layout.Chain)(builder.Chain())
	keep(n.Layout.Hub)(builder.Hub(hubDefaults))
	for i, link := range n.Layout.Links {
		keep(link)(builder.Link(i, linkDefaults))
	}
	return errors.Join(errs...)
}

// A trustRoot is what a node that starts empty can verify the chain from: the hub's light client of it, or a header.
type trustRoot struct {
	HubClient string
	Height    int64
	Hash      []byte
}

// joinArgs are a new node's command. It goes by the hub, as an operator would, unless the hub
// may be away for good or no longer follow the chain,
// or the chain may have forgotten the header that the hub last saw.
func (n *Network) joinArgs(node *layout.Process) []string {
	trusted, hub := n.trusted.Load(), n.Layout.Hub
	hubIsStruck := slices.ContainsFunc(n.Scenario.Faults, func(f scenario.Fault) bool { return f.Who.Group == scenario.HubNodes })
	if hubIsStruck || node.Leg > 0 || !n.Scenario.Chain.Archive {
		return []string{"join", "--wait=0", fmt.Sprint("--trust-height=", trusted.Height), fmt.Sprintf("--trust-hash=%X", trusted.Hash)}
	}
	return []string{"join", "--wait=0", "--provider-rpc", node.Via(hub.Gateway.RPC), "--provider-client", trusted.HubClient}
}

// startJoiners starts this host's nodes that a leg of the route is the first to need.
func (n *Network) startJoiners(ctx context.Context, leg int, trusted trustRoot) error {
	n.trusted.Store(&trusted)
	return n.startNodes(ctx, n.Layout.Chain, func(p *layout.Process) bool { return p.Joins() && p.Leg == leg })
}

// startNodes starts those of this host's nodes that are due.
func (n *Network) startNodes(ctx context.Context, chain layout.Chain, due func(*layout.Process) bool) error {
	for _, node := range n.own(chain.Nodes) {
		if !due(node) {
			continue
		}
		settings := n.homeOf(chain, node)
		if err := n.member.Await(ctx, genesisKey(chain), &settings.Genesis); err != nil {
			return err
		}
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
	settings := home.Node{Process: node, GasPrice: chain.GasPrice(), Pace: home.PaceFor(n.blockTime(chain))}
	if chain.ID == n.Layout.Chain.ID {
		settings.Retention = home.RetentionFor(n.Scenario.Chain)
		settings.Public = home.PublicFor(n.Scenario)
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
	limit := n.genesisLimit() // the first block saves the state
	group, ctx := errgroup.WithContext(ctx)
	for _, chain := range n.Layout.Chains() {
		group.Go(func() error {
			suspects := []*layout.Process{chain.Nodes[0], chain.Gateway}
			return n.step(ctx, "waiting for the first blocks of "+chain.ID, limit, suspects, func(ctx context.Context) error {
				endpoint, err := ibcclient.Dial(chain.ID, chain.Gateway.RPC)
				if err == nil {
					_, err = endpoint.WaitFor(ctx, 2)
				}
				return err
			})
		})
	}
	return group.Wait()
}
