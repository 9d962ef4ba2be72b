package layout

import (
	"slices"
	"time"

	balancer "example.org/changeover/lab/rehearsal/gateway"
	"example.org/changeover/lab/rehearsal/scenario"
)

// Need is what a process is expected to use, or what a host has. Memory and
// disk err on the low side, since they refuse a run. Cores only spread it out.
type Need struct {
	Cores       float64
	MemoryBytes float64
	DiskBytes   float64
}

func (n Need) plus(more Need) Need {
	return Need{n.Cores + more.Cores, n.MemoryBytes + more.MemoryBytes, n.DiskBytes + more.DiskBytes}
}

const (
	mb = 1e6

	diskPerState = 0.55 // it compresses
	// Stock IAVL builds genesis in memory, and keeps its tree uncompressed, with snapshots beside it.
	stockMemoryPerState = 8
	stockDiskPerState   = 2.0

	diskPerTx = 500 // the block, its results and their index
	// The checkpoints that are kept hold old copies of what was written, up to a bound.
	churnPerTx, maxChurn = 2e3, 1000 * mb

	recordPerTx    = 1e3
	auditPerTx     = 1e3
	coresPerVoter  = 0.004  // of a node, for each validator of its chain
	coresPerTx     = 0.001  // of a node, for each one a second
	labCoresPerTx  = 0.0001 // of whatever reads every block
	loadCoresPerTx = 0.0011 // of a load client, which is late unless most of that is idle
	presignedPerTx = 500
	maxNodeCores   = 4
)

func transactions(s scenario.Scenario) float64 {
	return s.Load.Rate * (time.Duration(len(s.Plan.Route))*s.Load.Before + s.Load.After).Seconds()
}

// conductorNeed is for the first host's own work: it gathers the record, and audits it.
func conductorNeed(s scenario.Scenario, l *Layout) Need {
	return Need{Cores: float64(len(l.Processes)) / 1600, MemoryBytes: transactions(s) * auditPerTx, DiskBytes: transactions(s) * recordPerTx}
}

func (l *Layout) needOf(s scenario.Scenario, p *Process) Need {
	need := Need{MemoryBytes: 30 * mb, DiskBytes: 5 * mb}
	switch p.Role {
	case OldNode, NewNode, Sentry, FullNode:
		return need.plus(chainNodeNeed(s, p))
	case HubNode:
		return need.plus(Need{Cores: 0.05 + coresPerVoter*float64(s.Hub.Validators), MemoryBytes: 70 * mb})
	case LinkNode:
		if slices.Contains(l.linkPrimaries(), p) {
			need.Cores = 0.35
		}
		return need.plus(Need{Cores: 0.1 + coresPerVoter*float64(s.Links.Validators), MemoryBytes: 70 * mb})
	case Load:
		shards := float64(l.loadClients(s))
		need.Cores = 0.05 + loadCoresPerTx*s.Load.Rate*max(1, s.Load.Burst.Times)/shards
		need.MemoryBytes += min(transactions(s)/shards, MostPresigned) * presignedPerTx
	case Gateway:
		need.Cores = l.gatewayCores(s, p)
	case Observer:
		need.Cores = p.Duties.cores
	case Relayer:
		need.Cores = 0.15
	case Courier:
		need.Cores = 0.1 + 0.01*float64(len(p.Links)) + watching(s, p)
	case Watcher:
		need.Cores = 0.01
	case Stranger:
		need.Cores = 0.005 * float64(len(l.Chain.Public()))
	}
	return need
}

// watching is what it costs a courier, and its gateway, to look at every link each second for packets to rescue.
func watching(s scenario.Scenario, p *Process) (cores float64) {
	const perLink = 0.008
	if p.Role != Courier || !s.Couriers.Rescue {
		return 0
	}
	return perLink * float64(len(p.Links))
}

// linkPrimaries are the nodes that will answer the linked chains' relayers, and search for their backlogs.
// A small chain's is left out, so that its nodes are dealt evenly and no one machine can stop it.
func (l *Layout) linkPrimaries() (primaries []*Process) {
	for _, link := range l.Links {
		if len(link.Nodes) > fullMesh {
			primaries = append(primaries, link.Gateway.Backends[0])
		}
	}
	return primaries
}

// gatewayCores counts its messages too. Each request is two, and on a virtual network they cost more than the gateway does.
func (l *Layout) gatewayCores(s scenario.Scenario, gateway *Process) float64 {
	const probing, perRelayer, perWatcher = 0.2, 0.07, 0.001
	const perFurtherLane = 0.005
	if gateway.Chain != l.Chain.ID {
		return 0.15
	}
	cores := probing + perFurtherLane*float64(max(0, balancer.Lanes(s.Gateway.Lanes, len(gateway.Backends))-balancer.UsualLanes))
	for _, client := range l.Role(Relayer, Courier, Watcher) {
		switch {
		case client.Endpoint(l.Chain) != gateway:
		case client.Role == Watcher:
			cores += perWatcher
		default:
			cores += perRelayer + watching(s, client)
		}
	}
	return cores
}

func chainNodeNeed(s scenario.Scenario, node *Process) Need {
	disk := diskPerState
	if node.StockStore {
		disk = stockDiskPerState
	}
	return Need{
		Cores:       min(maxNodeCores, 0.5+coresPerVoter*float64(max(s.Chain.Validators, s.Hub.Validators))+coresPerTx*s.Load.Rate),
		MemoryBytes: 160*mb + StateHeap(s, node),
		DiskBytes:   disk*float64(s.Chain.StateBytes) + transactions(s)*diskPerTx + min(transactions(s)*churnPerTx, maxChurn),
	}
}

// StateHeap is the memory that the state takes in a node of the chain. Our store holds the busy part, within a
// bound. Garbage takes as much again, since that is the least that a rehearsal lets Go's collector leave.
func StateHeap(s scenario.Scenario, node *Process) float64 {
	const withGarbage = 2
	if node.StockStore && s.Daemon == nil { // only Larkspur generates a state, which stock IAVL does in memory
		return withGarbage * stockMemoryPerState * float64(s.Chain.StateBytes)
	}
	return withGarbage * min(float64(s.Chain.StateBytes), 1000*mb)
}
