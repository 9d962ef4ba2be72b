// Package layout works out every process of a rehearsal: its name, role, keys,
// host, addresses and peers.
//
// It is a pure function of the scenario and the hosts, so that each of many
// machines can find its own share without a word to the others.
package layout

import (
	"fmt"
	"slices"
	"strconv"

	"example.org/changeover/lab/rehearsal/scenario"
)

// The chains' identifiers and denominations. A team's own daemon has others for the chain that changes hands.
const (
	ChainID    = "larkspur-1"
	ChainDenom = "ulark"
	HubID      = "meridian-1"
	HubDenom   = "umer"
	LinkDenom  = "stake"
)

// LinkID is the chain id of a linked chain, counted from 0.
func LinkID(link int) string { return fmt.Sprintf("link%d-1", link) }

// Layout is a whole network.
type Layout struct {
	Seed      int64
	Chain     Chain // the one that changes hands
	Hub       Chain
	Links     []Chain
	Processes []*Process
	Routes    []Route
	Exchange  string // host:port, on the first host, at which the machines share what they know

	linksTheHub bool
	faults      []scenario.Fault
	shares      []*share
	byHost      map[string]*share
}

// Chain is a chain and the processes that serve it.
type Chain struct {
	ID string
	Conventions
	Nodes    []*Process // by crew, and within each the largest first; then the sentries
	Gateway  *Process   // the public one, and the first of Gateways
	Gateways []*Process
}

// New lays a scenario out on some hosts, whether or not it [Layout.Fits].
// There must be at least one.
func New(s scenario.Scenario, hosts ...Host) *Layout {
	l := &Layout{Seed: s.Seed, linksTheHub: s.LinksTheHub(), faults: s.Faults, byHost: map[string]*share{}}
	for _, host := range hosts {
		l.byHost[host.Name] = &share{Host: host}
		l.shares = append(l.shares, l.byHost[host.Name])
	}
	l.addChain(s)
	l.addHub(s)
	for i := range s.Links.Chains {
		powers := slices.Repeat([]int64{linkPower}, s.Links.Validators)
		l.Links = append(l.Links, l.addStockChain(LinkID(i), LinkDenom, LinkNode, fmt.Sprintf("link%d-", i), powers))
	}
	l.addRelayers(s)
	l.addCouriers(s)
	for i := range s.Links.Watchers {
		l.add(&Process{Name: name("watcher", i), Role: Watcher, Index: i})
	}
	for i := range s.Strangers.Count {
		l.add(&Process{Name: name("stranger", i), Role: Stranger, Index: i})
	}
	for i := range l.loadClients(s) {
		l.add(&Process{Name: name("load", i), Role: Load, Index: i})
	}
	l.shareOut(l.Role(Load), 1)
	l.shareOut(l.Role(Relayer), relayersPerGateway)
	if s.Couriers.Rescue && s.Links.Chains > 0 {
		l.shareOut(l.Role(Courier), max(1, watchedLinksPerGateway/s.Links.Chains))
	}
	l.shareOut(l.Role(Watcher), watchersPerGateway)
	l.addObservers(s)

	l.place(s)
	l.assignAddresses(s)
	l.layRoutes()
	l.routeStrangers()
	return l
}

const linkPower = 100

// hubPowers leaves the hub one validator if no set comes from it and no fault strikes it. It is then only another linked chain.
func hubPowers(s scenario.Scenario) []int64 {
	struck := slices.ContainsFunc(s.Faults, func(f scenario.Fault) bool { return f.Who.Group == scenario.HubNodes })
	if struck || s.Plan.UsesHub() {
		return s.Hub.Powers
	}
	return s.Hub.Powers[:1]
}

// Chains lists the chain that changes hands, the hub, and then the linked chains.
func (l *Layout) Chains() []Chain { return append([]Chain{l.Chain, l.Hub}, l.Links...) }

// ChainOf finds a chain by its id, which must be that of one of them.
func (l *Layout) ChainOf(id string) Chain {
	chains := l.Chains()
	return chains[slices.IndexFunc(chains, func(chain Chain) bool { return chain.ID == id })]
}

// Role lists the processes that have any of the roles, in the layout's order.
func (l *Layout) Role(roles ...Role) []*Process {
	var found []*Process
	for _, p := range l.Processes {
		if slices.Contains(roles, p.Role) {
			found = append(found, p)
		}
	}
	return found
}

// Process finds a process by name, or returns nil.
func (l *Layout) Process(name string) *Process {
	if i := slices.IndexFunc(l.Processes, func(p *Process) bool { return p.Name == name }); i >= 0 {
		return l.Processes[i]
	}
	return nil
}

func (l *Layout) addStockChain(id, denom string, role Role, prefix string, powers []int64) Chain {
	chain := Chain{ID: id, Conventions: usualConventions(denom)}
	for i, power := range powers {
		l.addNode(&chain, &Process{Name: name(prefix, i), Role: role, Index: i, Power: power, GenesisPower: power})
	}
	mesh(chain.Nodes)
	l.addGateway(&chain)
	return chain
}

func (l *Layout) addNode(chain *Chain, node *Process) {
	node.Chain = chain.ID
	chain.Nodes = append(chain.Nodes, l.add(node))
}

func (l *Layout) add(p *Process) *Process {
	p.seed = l.Seed
	l.Processes = append(l.Processes, p)
	return p
}

func name(prefix string, index int) string { return prefix + strconv.Itoa(index) }
