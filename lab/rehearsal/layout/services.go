package layout

import (
	"math"
	"slices"

	"example.org/changeover/lab/rehearsal/observer"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A gateway sends all its clients to one node, so many clients need many gateways.
const (
	ratePerLoadClient  = 5000
	relayersPerGateway = 4
	watchersPerGateway = 50
	// watchedLinksPerGateway is for couriers that rescue packets, each of which watches every link.
	watchedLinksPerGateway = 40
	// backendsPerSet is how many of the old nodes, and of the new, a further gateway knows.
	backendsPerSet = 24
)

// MostPresigned is how many payments a load client may sign before the load begins. Each takes half a kilobyte.
const MostPresigned = 2_000_000

// loadClients goes by the peak, if each can have a machine. A payment holds a connection until its block,
// and a process can have only so many, as can an address at one node.
func (l *Layout) loadClients(s scenario.Scenario) int {
	forThePeak := 1 + int(s.Load.Rate*s.Load.Burst.Times/ratePerLoadClient)
	return max(1+int(s.Load.Rate/ratePerLoadClient), min(forThePeak, len(l.shares)))
}

// addGateway gives a chain one more. The first is its public one, and knows every node.
func (l *Layout) addGateway(chain *Chain) *Process {
	index := len(chain.Gateways)
	gateway := &Process{Name: "gateway-" + chain.ID, Role: Gateway, Index: index, Chain: chain.ID}
	if index > 0 {
		gateway.Name = name(gateway.Name+"-", index)
	}
	for _, nodes := range chain.Cohorts() {
		if index > 0 || len(nodes) > fullMesh { // or all would burden the largest validator
			shuffle(l.Draws("backends/"+chain.ID), nodes)
		}
		// Steps of the golden ratio keep any number of gateways about as far apart as can be.
		first := int(float64(index*len(nodes))*math.Phi) % max(1, len(nodes))
		nodes = slices.Concat(nodes[first:], nodes[:first])
		if index > 0 {
			nodes = nodes[:min(len(nodes), backendsPerSet)]
		}
		gateway.Backends = append(gateway.Backends, nodes...)
	}
	chain.Gateways = append(chain.Gateways, l.add(gateway))
	chain.Gateway = chain.Gateways[0]
	return gateway
}

// shareOut gives clients gateways of their own, unless the public one can take them all.
func (l *Layout) shareOut(clients []*Process, each int) {
	if len(clients) <= each {
		return
	}
	for group := range slices.Chunk(clients, each) {
		gateway := l.addGateway(&l.Chain)
		for _, client := range group {
			client.gateway = gateway
		}
	}
}

// loadWithEndpoints has each load client next to its gateway, so that they tend to share a host.
func (l *Layout) loadWithEndpoints() (processes []*Process) {
	for _, client := range l.Role(Load) {
		processes = append(processes, client, client.Endpoint(l.Chain))
	}
	return processes
}

// Duties are one observer's part of the record.
type Duties struct {
	Blocks   []string   // the chains whose every block it keeps
	Statuses []*Process // the nodes that it asks about themselves
	Votes    []*Process // the nodes that tell it of every vote they see

	cores float64
}

// addObservers deals the duties to as few observers as can keep up with them.
func (l *Layout) addObservers(s scenario.Scenario) {
	const (
		coresPerObserver = 0.5
		coresPerNode     = 0.002 // to hear of its blocks
		coresPerStatus   = 0.003
		coresPerVote     = 0.0005
		mostSources      = 24
	)
	var duties *Duties
	take := func(cores float64) *Duties {
		if duties == nil || duties.cores+cores > coresPerObserver {
			index := len(l.Role(Observer))
			duties = &l.add(&Process{Name: name("observer", index), Role: Observer, Index: index}).Duties
		}
		duties.cores += cores
		return duties
	}
	for i, chain := range l.Chains() {
		cores := 0.01 + coresPerNode*float64(len(chain.Nodes))
		if i == 0 {
			cores += labCoresPerTx * s.Load.Rate / 2
		}
		d := take(cores)
		d.Blocks = append(d.Blocks, chain.ID)
	}
	nodes := l.Chain.Nodes
	sources := min(len(nodes), mostSources)
	if len(nodes) > observer.FullyObserved {
		sources = 0 // each would report every vote that it sees, and every node's own host records those that it signs
	}
	for i := range sources {
		d := take(coresPerVote * float64(len(nodes)))
		d.Votes = append(d.Votes, nodes[(2*i+1)*len(nodes)/(2*sources)])
	}
	for _, node := range nodes {
		d := take(coresPerStatus)
		d.Statuses = append(d.Statuses, node)
	}
}
