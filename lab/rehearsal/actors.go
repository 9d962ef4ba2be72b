package rehearsal

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/layout"
	"example.org/changeover/lab/rehearsal/load"
	"example.org/changeover/lab/rehearsal/observer"
	"example.org/changeover/lab/rehearsal/process"
	"example.org/changeover/lab/rehearsal/relayer"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/lab/rehearsal/watcher"
	"example.org/changeover/operator/courier"
)

// actorThreads keeps a hundred small processes from each sizing itself for the whole machine.
const actorThreads = "GOMAXPROCS=4"

// actorCommand saves a configuration, and has the laboratory itself play the process's role from it.
func (n *Network) actorCommand(p *layout.Process, config any) (process.Command, error) {
	text, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return process.Command{}, err
	}
	path := filepath.Join(n.Home(p), "config.json")
	command := process.Command{Path: n.binaries.lab, Args: []string{"actor", string(p.Role), path, "--profiler", p.Profiler}, Env: []string{actorThreads}}
	if p.IsService() { // they make much garbage and keep little
		command.Env = append(command.Env, "GOGC=300")
	}
	return command, os.WriteFile(path, text, 0o600)
}

// stockLanes are few, since there are many such chains and none is changing hands.
const stockLanes = 5

func (n *Network) gatewayConfig(p *layout.Process) gateway.Config {
	config := gateway.Config{ChainID: p.Chain, ListenRPC: p.Host.Bind(p.RPC), ListenGRPC: p.Host.Bind(p.GRPC)}
	if p.Chain != n.Layout.Chain.ID {
		config.Lanes = stockLanes
	}
	for _, node := range p.Backends {
		config.Nodes = append(config.Nodes, gateway.Node{Name: node.Name, RPC: p.Via(node.RPC), GRPC: p.Via(node.GRPC)})
	}
	return config
}

func (n *Network) observerConfig(p *layout.Process) observer.Config {
	config := observer.Config{Name: p.Name, RecordDir: record.Dir(n.out)}
	for i, chain := range n.Layout.Chains() {
		observed := observer.Chain{ID: chain.ID, BlockTime: n.blockTime(chain), ChangesHands: i == 0, Blocks: slices.Contains(p.Duties.Blocks, chain.ID)}
		for _, node := range chain.Nodes {
			observed.Nodes = append(observed.Nodes, observer.Node{
				Name: node.Name, RPC: node.RPC, Status: slices.Contains(p.Duties.Statuses, node), Votes: slices.Contains(p.Duties.Votes, node),
			})
		}
		config.Chains = append(config.Chains, observed)
	}
	return config
}

func (n *Network) watcherConfig(p *layout.Process) watcher.Config {
	return watcher.Config{
		Name:           p.Name,
		RecordDir:      record.Dir(n.out),
		Seed:           uint64(n.Scenario.Seed),
		Watchers:       n.Scenario.Links.Watchers,
		ChainID:        n.Layout.Chain.ID,
		RPC:            p.Endpoint(n.Layout.Chain).RPC,
		TrustingPeriod: n.Scenario.Links.TrustingPeriod,
		TrustLevel:     n.Scenario.Links.TrustLevel.String(),
	}
}

func (n *Network) loadConfig(p *layout.Process) load.Config {
	s, people := n.Scenario, genesis.Population(n.Scenario)
	reach := func(chain layout.Chain) load.Chain {
		return load.Chain{ID: chain.ID, RPC: p.Endpoint(chain).RPC, Denom: chain.Denom, GasPrice: layout.GasPrice}
	}
	config := load.Config{
		Name:             p.Name,
		RecordDir:        record.Dir(n.out),
		StopFile:         n.loadStopFile(),
		ProgressFile:     n.loadProgressFile(p),
		Seed:             people.Seed,
		Shard:            p.Index,
		Shards:           len(n.Layout.Role(layout.Load)),
		Chain:            reach(n.Layout.Chain),
		Accounts:         uint64(s.Chain.Accounts),
		Records:          people.Records,
		Rate:             s.Load.Rate,
		Skew:             s.Load.Skew,
		CrossChain:       s.Load.CrossChain,
		Cold:             s.Load.Cold,
		Burst:            load.Burst(s.Load.Burst),
		Fixed:            fixedWallets(s, n.Layout.Chain, departuresIn(n.out)),
		MinPacketTimeout: s.Links.PacketTimeout.Min,
		MaxPacketTimeout: s.Links.PacketTimeout.Max,
	}
	config.Chain.RefusesInBlocks = n.rival != nil
	for _, node := range n.Layout.Chain.Public() {
		if n.rival == nil && node.Fast && !node.StockComet {
			config.Chain.AnyOrder = append(config.Chain.AnyOrder, node.Name)
		}
	}
	for i, counterparty := range n.Layout.Links {
		link := n.link(i)
		loaded := load.Link{Chain: reach(counterparty), Channel: link.Transfer.A.ID, RemoteChannel: link.Transfer.B.ID}
		if len(link.Ordered) > 0 {
			loaded.Ordered = []load.Ordered{{Connection: link.Connection}, {Connection: link.RemoteConnection, Inbound: true}}
		}
		config.Links = append(config.Links, loaded)
	}
	return config
}

func (n *Network) loadStopFile() string { return n.path("homes", "load-ended") }

func (n *Network) loadProgressFile(p *layout.Process) string {
	return filepath.Join(n.Home(p), "progress.json")
}

func (n *Network) relayerConfig(p *layout.Process) relayer.Config {
	reach := func(chain layout.Chain) relayer.Chain {
		endpoint := p.Endpoint(chain)
		return relayer.Chain{ID: chain.ID, RPC: p.Via(endpoint.RPC), GRPC: p.Via(endpoint.GRPC), GasPrice: chain.GasPrice(), BlockTime: n.blockTime(chain)}
	}
	config := relayer.Config{
		Name:          p.Name,
		Style:         p.Group.Style,
		Key:           p.AccountKey().Key,
		Chain:         reach(n.Layout.Chain),
		Behind:        p.Group.Behind,
		Handoffs:      len(n.Scenario.Plan.Route),
		WakeFile:      n.wakeFile(),
		BehaviourFile: n.BehaviourPath(p),
		RecordDir:     record.Dir(n.out),
		Hermes:        n.binaries.hermes,
		Home:          n.Home(p),
	}
	for _, i := range p.Links {
		config.Links = append(config.Links, relayer.Link{Chain: reach(n.Layout.Links[i]), ConnectionID: n.link(i).Connection})
	}
	return config
}

func (n *Network) wakeFile() string { return n.path("homes", "relayers-wake") }

// courierCommand runs the courier just as an operator would, unless a fault
// may ask it to misbehave, which the product cannot.
func (n *Network) courierCommand(p *layout.Process) (process.Command, error) {
	var chains []courier.ChainConfig
	for _, chain := range n.Layout.Served(p) {
		chains = append(chains, courier.ChainConfig{
			ID:       chain.ID,
			RPC:      []string{"http://" + p.Via(chain.Gateway.RPC)},
			GasPrice: chain.GasPrice(),
		})
	}
	config := courier.Config{KeyFile: filepath.Join(n.Home(p), "key"), Chain: chains[0], Provider: chains[1], Links: chains[2:]}
	if err := os.WriteFile(config.KeyFile, []byte(hex.EncodeToString(p.AccountKey().Key)), 0o600); err != nil {
		return process.Command{}, err
	}
	path := filepath.Join(n.Home(p), "courier.toml")
	if err := config.Save(path); err != nil {
		return process.Command{}, err
	}
	if slices.ContainsFunc(n.Scenario.Faults, func(f scenario.Fault) bool { return f.Who.Group == scenario.CourierProcesses }) {
		return n.actorCommand(p, relayer.CourierConfig{ConfigFile: path, BehaviourFile: n.BehaviourPath(p)})
	}
	return process.Command{Path: n.binaries.tool, Args: []string{"courier", "--config", path}, Env: []string{actorThreads}}, nil
}
