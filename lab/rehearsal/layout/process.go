package layout

import (
	"cmp"

	"example.org/changeover/lab/rehearsal/scenario"
)

// Role is what a process does. Those that faults can strike are spelled as
// selectors spell them.
type Role string

// The roles.
const (
	OldNode  = Role(scenario.OldNodes) // a validator of the first set, or an extra full node with no power
	NewNode  = Role(scenario.NewNodes) // of a later set; for the hub's, its validator with the same Index runs it
	Sentry   = Role(scenario.Sentries) // a full node in front of one validator of the chain
	HubNode  = Role(scenario.HubNodes)
	LinkNode = Role(scenario.LinkNodes)
	Relayer  = Role(scenario.Relayers)
	Courier  = Role(scenario.CourierProcesses)
	Stranger = Role(scenario.Strangers)

	FullNode Role = "full" // of the chain: it keeps everything, and no fault picks it
	Gateway  Role = "gateway"
	Load     Role = "load"
	Observer Role = "observer"
	Watcher  Role = "watcher"
	Seed     Role = "seed"
)

// Process is one process of the operating system.
type Process struct {
	Name  string
	Role  Role
	Index int // among those of its role on its chain
	Host  Host
	// Profiler serves CPU profiles to its own host. The hub's nodes, couriers and watchers have none.
	Profiler string
	// REST is where a relayer's Hermes takes requests from its own host.
	REST string

	// Of nodes and gateways. Addresses are host:port.
	Chain     string
	RPC, GRPC string

	// Of nodes.
	P2P          string
	Door         string // of a seed or a node that has one, if faults may come between them: the address that it gives out for P2P
	Swarm        string // of the chain's own, unless it is on the stock store: where it serves state
	Front        string // of a node that may lie, and has no rogue build: where its accomplice answers for it
	Peers        []*Process
	Power        int64 // at the start, in the set that its role names: for a new node, on the hub
	GenesisPower int64 // in its own chain's first set: for a new node, zero unless it is shared
	Leg          int   // of the route, from 0, at whose plan a node that joins is started
	Fast         bool  // a node of the chain that runs every replacement of package fast, and not a standard one
	StockStore   bool  // a node of the chain that keeps its state in stock IAVL

	StockComet bool       // a node of the chain that runs the SDK's own start command, and so on the stock store
	Seeds      []*Process // through which it finds peers, if it does
	Servers    []*Process // of a node with a door: those from which it may fetch state
	Sentries   []*Process // of a validator: its only peers, if it has any
	Shields    *Process   // of a sentry: its validator

	// Of relayers and couriers.
	Links []int                 // the linked chains that it serves
	Group scenario.RelayerGroup // zero for a courier

	Backends []*Process // of a gateway, in order of preference
	Duties   Duties     // of an observer

	seed    int64
	placed  bool
	crews   []int             // that a node of the chain is in
	reigns  []int             // the crew of each
	gateway *Process          // of the chain that changes hands, if not the public one
	via     map[string]string // by target
}

// IsNode reports whether the process is a node of some chain.
func (p *Process) IsNode() bool {
	return p.Role == OldNode || p.Role == NewNode || p.Role == Sentry || p.Role == FullNode || p.Role == HubNode || p.Role == LinkNode
}

// IsService reports whether the process is part of the rehearsal's own means, without which it cannot go on.
func (p *Process) IsService() bool {
	return p.Role == Gateway || p.Role == Load || p.Role == Observer || p.Role == Seed
}

// Endpoint is the gateway through which the process uses a chain.
func (p *Process) Endpoint(chain Chain) *Process {
	if p.gateway != nil && p.gateway.Chain == chain.ID {
		return p.gateway
	}
	return chain.Gateway
}

// Joins reports whether the process is a node that starts, empty, when a plan is approved.
func (p *Process) Joins() bool {
	return p.Principal().Role == NewNode && p.Principal().GenesisPower == 0
}

// PublicP2P is the address at which any node may dial the process.
func (p *Process) PublicP2P() string { return cmp.Or(p.Door, p.P2P) }

// Via is the address at which the process must dial a target, so that faults
// can come between them.
func (p *Process) Via(target string) string { return p.via[target] }
