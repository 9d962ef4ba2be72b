package programs

import (
	"fmt"
	"slices"

	"example.org/changeover/lab/rehearsal/behaviour"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/home"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/rogue"
	"example.org/changeover/lab/rehearsal/scenario"
)

// chainNodeCommand runs the product's own binary wherever the scenario allows.
func (pr *Programs) chainNodeCommand(p *layout.Process) process.Command {
	if p.StockComet {
		command := pr.stockNodeCommand(p, pr.binaries.stock)
		command.Env, command.Dir = append(command.Env, behaviour.StockVariable+"=1"), pr.Home(p)
		return command
	}
	if pr.Scenario.Daemon != nil {
		command := pr.stockNodeCommand(p, pr.binaries.Chain)
		command.Dir = pr.Home(p)
		return command
	}
	if !pr.MayStrike(p, rogueVerbs...) {
		return pr.nodeCommand(p, pr.binaries.Chain)
	}
	command := pr.nodeCommand(p, pr.binaries.rogue)
	command.Env = append(command.Env, rogue.BehaviourVariable+"="+pr.BehaviourPath(p))
	return command
}

// memoryShare is the heap at which each of the chain's nodes collects garbage sooner, so that
// together they do not push the machine into paging. It is never so low that they would do little else.
func (pr *Programs) memoryShare(node *layout.Process) int64 {
	const forTheChain = 0.6 // the rest is for the other processes, and the disk's cache
	least := 450e6          // twice what a node keeps alive under a light load
	if node.StockStore {
		least = 650e6
	}
	if len(pr.Hosts) > 1 && len(pr.Own(pr.Layout.Processes)) == 1 { // so it sizes its heap as it would for an operator
		return int64(pr.Host.Has.MemoryBytes)
	}
	share := min(pr.freeMemory, pr.Host.Has.MemoryBytes) * forTheChain / float64(max(1, len(pr.Own(pr.Layout.Chain.Nodes))))
	return int64(max(share, least+layout.StateHeap(pr.Scenario, node)))
}

// nodeCommand gives a node few threads. CometBFT runs a timer every 100 µs,
// and each idle thread of the Go scheduler wakes for it.
func (pr *Programs) nodeCommand(p *layout.Process, binary string) process.Command {
	env := []string{"GOMAXPROCS=1"}
	if p.Chain == pr.Layout.Chain.ID {
		env = []string{fmt.Sprint("GOMAXPROCS=", pr.chainNodeThreads()), fmt.Sprint("GOMEMLIMIT=", pr.memoryShare(p))}
	}
	args := []string{"start"}
	if p.Joins() && !p.StockComet { // that goes by [statesync] in config.toml
		args = pr.joinArgs(p)
	}
	return process.Command{
		Path: binary,
		Args: append(args, "--home", pr.Home(p), "--log_no_color"),
		Env:  env,
	}
}

// chainNodeThreads leaves a node room for its bursts, where the machine has it. Go shares its threads equally, so with too
// few a block is executed in turns with the collector, a checkpoint and the RPC, while the machine's cores are idle.
func (pr *Programs) chainNodeThreads() int {
	const heavyLoad = 1000 // payments a second
	if own := pr.Scenario.Chain.Cores; own > 0 {
		return own
	}
	cores, most := int(pr.Host.Has.Cores), 4
	if pr.Scenario.Load.Rate >= heavyLoad {
		most = min(max(most, cores), 8)
	}
	return min(max(2, 3*cores/len(pr.Own(pr.Layout.Chain.Nodes))), most)
}

// rivalCommand gives a rival's node the same threads and memory as ours.
func (pr *Programs) rivalCommand(p *layout.Process) (command process.Command, err error) {
	command = pr.nodeCommand(p, "")
	command.Path, command.Args, err = pr.rival.Command(p)
	return command, err
}

// A TrustRoot is what a node that starts empty can verify the chain from: the hub's light client of it, or a header.
type TrustRoot struct {
	HubClient string
	Height    int64
	Hash      []byte
}

// joinArgs are a new node's command. It goes by the hub, as an operator would, unless the hub
// may be away for good or no longer follow the chain,
// or the chain may have forgotten the header that the hub last saw.
func (pr *Programs) joinArgs(node *layout.Process) []string {
	trusted, hub := pr.trusted.Load(), pr.Layout.Hub
	hubIsStruck := slices.ContainsFunc(pr.Scenario.Faults, func(f scenario.Fault) bool { return f.Who.Group == scenario.HubNodes })
	if hubIsStruck || node.Leg > 0 || !pr.Scenario.Chain.Archive || !pr.Scenario.LinksTheHub() {
		return []string{"join", "--wait=0", fmt.Sprint("--trust-height=", trusted.Height), fmt.Sprintf("--trust-hash=%X", trusted.Hash)}
	}
	return []string{"join", "--wait=0", "--provider-rpc", node.Via(hub.Gateway.RPC), "--provider-client", trusted.HubClient}
}

// HomeOf is what a node's home holds, but for its genesis.
func (pr *Programs) HomeOf(chain layout.Chain, node *layout.Process) home.Node {
	settings := home.Node{Process: node, GasPrice: chain.GasPrice(), Pace: home.PaceFor(pr.BlockTime(chain))}
	if chain.ID == pr.Layout.Chain.ID {
		settings.Retention = home.RetentionFor(pr.Scenario.Chain)
		settings.Public = home.PublicFor(pr.Scenario)
		settings.Daemon = pr.Scenario.Daemon
		settings.NoArchive = !pr.Scenario.Chain.Archive
		settings.StockMempool = pr.Scenario.Chain.Mempool == scenario.StockMempool
		settings.StateSync = home.StateSync{
			RPC:         node.Via(chain.Gateway.RPC),
			TrustPeriod: (genesis.UnbondingTime(pr.Scenario) / 3 * 2).String(),
		}
		if node.StockComet && node.Joins() {
			trusted := pr.trusted.Load()
			settings.StateSync.TrustHeight, settings.StateSync.TrustHash = trusted.Height, trusted.Hash
		}
		if node.Role == layout.FullNode {
			settings.Retention.Blocks, settings.Retention.States = 0, 0
		}
	}
	return settings
}
