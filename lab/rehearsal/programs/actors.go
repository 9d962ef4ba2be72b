package programs

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.org/changeover/lab/rehearsal/chains"
	"example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/genesis"
	"example.org/changeover/lab/rehearsal/home"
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
func (pr *Programs) actorCommand(p *layout.Process, config any) (process.Command, error) {
	text, err := json.MarshalIndent(config, "", "  ")
	if err != nil {
		return process.Command{}, err
	}
	path := filepath.Join(pr.Home(p), "config.json")
	command := process.Command{Path: pr.binaries.lab, Args: []string{"actor", string(p.Role), path, "--profiler", p.Profiler}, Env: []string{actorThreads}}
	if p.Role == layout.Load {
		command.Env = []string{fmt.Sprint("GOMAXPROCS=", pr.loadThreads()), "GOGC=200"}
	} else if p.IsService() { // they make much garbage and keep little
		command.Env = append(command.Env, "GOGC=300")
	}
	return command, os.WriteFile(path, text, 0o600)
}

// loadThreads leaves a load client room for its bursts. When a node goes, thousands of wallets dial another at once.
func (pr *Programs) loadThreads() int {
	const least, most, ratePerThread = 4, 16, 250
	return max(least, min(int(pr.Scenario.Load.Rate/ratePerThread), int(pr.Host.Has.Cores), most))
}

// stockLanes are few, since there are many such chains and none is changing hands.
const stockLanes = 5

func (pr *Programs) gatewayConfig(p *layout.Process) gateway.Config {
	config := gateway.Config{ChainID: p.Chain, FirstHeight: pr.Layout.ChainOf(p.Chain).FirstHeight, ListenRPC: p.Host.Bind(p.RPC), ListenGRPC: p.Host.Bind(p.GRPC)}
	if config.Lanes = stockLanes; p.Chain == pr.Layout.Chain.ID {
		config.Lanes, config.Drain = pr.Scenario.Gateway.Lanes, pr.Scenario.Gateway.Eject == scenario.Drain
	}
	for _, node := range p.Backends {
		config.Nodes = append(config.Nodes, gateway.Node{Name: node.Name, RPC: p.Via(node.RPC), GRPC: p.Via(node.GRPC), Partial: pr.Scenario.Chain.FullNode && node.StockComet && node.Role != layout.FullNode})
	}
	return config
}

func (pr *Programs) observerConfig(p *layout.Process) observer.Config {
	config := observer.Config{Name: p.Name, RecordDir: pr.RecordDir()}
	for i, chain := range pr.Layout.Chains() {
		observed := observer.Chain{ID: chain.ID, FirstHeight: chain.FirstHeight, BlockTime: pr.BlockTime(chain), ChangesHands: i == 0, Blocks: slices.Contains(p.Duties.Blocks, chain.ID)}
		for _, node := range chain.Nodes {
			observed.Nodes = append(observed.Nodes, observer.Node{
				Name: node.Name, RPC: node.RPC, Status: slices.Contains(p.Duties.Statuses, node), Votes: slices.Contains(p.Duties.Votes, node),
			})
		}
		config.Chains = append(config.Chains, observed)
	}
	return config
}

func (pr *Programs) watcherConfig(p *layout.Process) watcher.Config {
	return watcher.Config{
		Name:           p.Name,
		RecordDir:      pr.RecordDir(),
		Seed:           uint64(pr.Scenario.Seed),
		Watchers:       pr.Scenario.Links.Watchers,
		ChainID:        pr.Layout.Chain.ID,
		RPC:            p.Endpoint(pr.Layout.Chain).RPC,
		TrustingPeriod: pr.Scenario.Links.TrustingPeriod,
		TrustLevel:     pr.Scenario.Links.TrustLevel.String(),
	}
}

// It takes about usualHandoff from proposing a plan to the switch, and a second more for each usualSyncRate bytes of state.
const usualHandoff, usualSyncRate = 90 * time.Second, 200_000_000

func (pr *Programs) loadConfig(p *layout.Process) load.Config {
	s, people := pr.Scenario, genesis.Population(pr.Scenario)
	reach := func(chain layout.Chain) load.Chain {
		nodes := map[string]string{}
		for _, node := range p.Endpoint(chain).Backends {
			nodes[node.Name] = p.Via(node.RPC)
		}
		return load.Chain{ID: chain.ID, RPC: p.Endpoint(chain).RPC, Nodes: nodes, Prefix: chain.Prefixes.Account, Denom: chain.Denom, FeeDenom: chain.FeeDenom, GasPrice: chain.Price}
	}
	config := load.Config{
		Name:             p.Name,
		RecordDir:        pr.RecordDir(),
		StartFile:        pr.LoadStartFile(),
		Expected:         s.Load.Before + s.Load.Overload.For + usualHandoff + time.Duration(s.Chain.StateBytes/usualSyncRate)*time.Second + s.Load.After,
		StopFile:         pr.LoadStopFile(),
		ProgressFile:     pr.LoadProgressFile(p),
		Seed:             people.Seed,
		Shard:            p.Index,
		Shards:           len(pr.Layout.Role(layout.Load)),
		Chain:            reach(pr.Layout.Chain),
		Accounts:         uint64(s.Chain.Accounts),
		Records:          people.Records,
		Rate:             s.Load.Rate,
		Skew:             s.Load.Skew,
		CrossChain:       s.Load.CrossChain,
		Cold:             s.Load.Cold,
		Varied:           s.Load.Varied,
		Burst:            load.Burst(s.Load.Burst),
		Fixed:            fixedWallets(s, pr.Layout.Chain, pr.GoneDir()),
		Overload:         load.Overload{Overload: s.Load.Overload, First: uint64(s.Chain.Accounts) + s.Load.FixedWallets()},
		MinPacketTimeout: s.Links.PacketTimeout.Min,
		MaxPacketTimeout: s.Links.PacketTimeout.Max,
	}
	if pr.Layout.Mirrors(p) {
		config.WireFile = pr.WireFile()
	}
	if s.Chain.App == scenario.Wasm {
		config.Uploader = layout.Address(pr.Layout.UploaderKey()).String()
	}
	if d := s.Daemon; d != nil {
		config.Daemon = &load.Daemon{FirstUser: d.FirstUser, PaymentGas: d.PaymentGas, Messages: d.Messages}
	}
	config.Chain.Connections = home.PublicFor(s).MostConnections() / max(len(pr.Own(pr.Layout.Role(layout.Load))), (config.Shards+1)/2) // each uses under half
	config.Chain.Drains = s.Gateway.Eject == scenario.Drain
	config.Chain.RefusesInBlocks = pr.rival != nil
	for _, node := range pr.Layout.Chain.Public() {
		if pr.rival == nil && node.Fast && !node.StockComet && s.Daemon.AllowsFastMempool() {
			config.Chain.AnyOrder = append(config.Chain.AnyOrder, node.Name)
		}
	}
	for i, counterparty := range pr.Layout.Links {
		link := pr.link(i)
		loaded := load.Link{Chain: reach(counterparty), Channel: link.Transfer.A.ID, RemoteChannel: link.Transfer.B.ID, Client: link.V2.A.ID, RemoteClient: link.V2.B.ID}
		if len(link.Ordered) > 0 {
			loaded.Ordered = []load.Ordered{{Connection: link.Connection}, {Connection: link.RemoteConnection, Inbound: true}}
		}
		config.Links = append(config.Links, loaded)
	}
	return config
}

func (pr *Programs) relayerConfig(p *layout.Process) relayer.Config {
	reach := func(chain layout.Chain) relayer.Chain {
		endpoint := p.Endpoint(chain)
		return relayer.Chain{ID: chain.ID, RPC: p.Via(endpoint.RPC), GRPC: p.Via(endpoint.GRPC), Prefix: chain.Prefixes.Account, GasPrice: chain.GasPrice(), BlockTime: pr.BlockTime(chain)}
	}
	config := relayer.Config{
		Name:          p.Name,
		Style:         p.Group.Style,
		Key:           p.AccountKey().Key,
		SpareKey:      p.SpareAccountKey().Key,
		Chain:         reach(pr.Layout.Chain),
		Behind:        p.Group.Behind,
		Handoffs:      len(pr.Scenario.Plan.Route),
		WakeFile:      pr.WakeFile(),
		BehaviourFile: pr.BehaviourPath(p),
		RecordDir:     pr.RecordDir(),
		Hermes:        pr.binaries.hermes,
		Home:          pr.Home(p),
		REST:          p.REST,
		TrustedNode:   p.Group.TrustedNode,
	}
	for _, i := range p.Links {
		config.Links = append(config.Links, relayer.Link{Chain: reach(pr.Layout.Links[i]), ConnectionID: pr.link(i).Connection, V2Client: pr.link(i).V2.A.ID})
	}
	return config
}

// courierCommand runs the courier just as an operator would, unless a fault
// may ask it to misbehave, which the product cannot.
func (pr *Programs) courierCommand(p *layout.Process) (process.Command, error) {
	var served []courier.ChainConfig
	for _, chain := range pr.Layout.Served(p) {
		served = append(served, courier.ChainConfig{
			ID:       chain.ID,
			RPC:      []string{"http://" + p.Via(p.Endpoint(chain).RPC)},
			GasPrice: chain.GasPrice(),
			Prefix:   chain.Prefixes.Account,
			DailyGas: dailyGas(pr.Scenario.Load),
		})
	}
	listings, err := pr.publishListings(p)
	if err != nil {
		return process.Command{}, err
	}
	config := courier.Config{KeyFile: filepath.Join(pr.Home(p), "key"), Listings: listings, Chain: served[0], Links: served[1:]}
	if pr.Scenario.LinksTheHub() {
		config.Provider, config.Links = served[1], served[2:]
	}
	chains.NameClients(&config, *pr.links.Load())
	config.Rescue = &pr.Scenario.Couriers.Rescue
	if err := os.WriteFile(config.KeyFile, []byte(hex.EncodeToString(p.AccountKey().Key)), 0o600); err != nil {
		return process.Command{}, err
	}
	path := filepath.Join(pr.Home(p), "courier.toml")
	if err := config.Save(path); err != nil {
		return process.Command{}, err
	}
	if slices.ContainsFunc(pr.Scenario.Faults, func(f scenario.Fault) bool { return f.Who.Group == scenario.CourierProcesses }) {
		return pr.actorCommand(p, relayer.CourierConfig{ConfigFile: path, BehaviourFile: pr.BehaviourPath(p)})
	}
	return process.Command{Path: pr.binaries.tool, Args: []string{"courier", "--config", path}, Env: []string{actorThreads}}, nil
}

// dailyGas is what an operator who expected this load would allow: enough to carry a day of it.
func dailyGas(l scenario.Load) uint64 {
	const gasPerPacket, ownPackets = 300_000, 1 // a second: probes, and those that the chains send themselves
	return uint64((l.Rate*l.CrossChain + ownPackets) * (24 * time.Hour).Seconds() * gasPerPacket)
}

// fixedWallets dial their nodes directly, so they still reach one that a fault has cut off from its peers.
func fixedWallets(s scenario.Scenario, chain layout.Chain, goneDir string) load.Fixed {
	fixed := load.Fixed{Share: s.Load.Fixed, Wallets: s.Load.FixedWallets(), GoneDir: goneDir}
	for _, node := range chain.Public() {
		if fixed.Share > 0 {
			fixed.Nodes = append(fixed.Nodes, load.Node{Name: node.Name, RPC: node.RPC, Joins: node.Joins()})
		}
	}
	return fixed
}
