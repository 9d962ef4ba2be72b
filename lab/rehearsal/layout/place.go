package layout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"example.org/changeover/lab/rehearsal/scenario"
)

// busyShare of its cores is as much as a host is given of the services, while another is free.
const busyShare = 0.6

// share is a host and what has been put on it.
type share struct {
	Host
	used       Need
	ports      int
	chainNodes int
	loadCores  float64
	validators bool // it has a node of some chain
	services   bool // it has a process that the run cannot do without
}

func (h *share) holds(n Need) bool {
	return h.used.MemoryBytes+n.MemoryBytes <= h.Has.MemoryBytes && h.used.DiskBytes+n.DiskBytes <= h.Has.DiskBytes
}

// strain is the share of its cores that the host would use.
func (h *share) strain(n Need) float64 { return (h.used.Cores + n.Cores) / h.Has.Cores }

// place gives every process a host.
//
// The chain's nodes choose first, since they need the most. The services then
// crowd onto as few of the remaining hosts as can carry them, the first
// included, and validators keep off those: so any validator's machine can be
// lost without the record, the load or an endpoint. All else goes where there
// is most room.
//
// If there are hosts to spare, the load clients choose even earlier, since a
// run fails if they are late. The chain's nodes are then left alone on theirs.
func (l *Layout) place(s scenario.Scenario) {
	first := l.shares[0]
	first.services, first.used = true, conductorNeed(s, l)
	freeOfServices := func(h *share) bool { return !h.services }
	leastStrained := func(a, b *share, n Need) int { return cmp.Compare(a.strain(n), b.strain(n)) }
	forOtherChains := freeOfServices
	if clients := l.Role(Load); l.canSpare(len(clients)) {
		l.put(s, clients, freeOfServices, leastStrained)
		forOtherChains = func(h *share) bool { return !h.services && h.chainNodes == 0 }
	}

	l.put(s, l.Chain.Nodes, freeOfServices, func(a, b *share, n Need) int {
		// A node has no use for more than a few cores, so it leaves a larger host to the services if it can.
		strain := func(h *share) float64 {
			if h.chainNodes == 0 {
				return n.Cores / min(h.Has.Cores, maxNodeCores)
			}
			return h.strain(n)
		}
		return cmp.Or(cmp.Compare(strain(a), strain(b)), cmp.Compare(a.chainNodes, b.chainNodes), cmp.Compare(a.Has.Cores, b.Has.Cores))
	})
	services := slices.Concat(l.Role(Observer)[:1], l.loadWithEndpoints(), l.Role(Observer, Gateway, Seed)) // the heaviest first
	l.put(s, services, func(h *share) bool { return !h.validators }, func(a, b *share, n Need) int {
		lateness := func(h *share) float64 {
			switch {
			case h.services && h.strain(n) <= busyShare:
				return 0
			case !h.services:
				return 1 / h.Has.Cores / 100
			}
			return h.strain(n)
		}
		return cmp.Compare(lateness(a), lateness(b))
	})
	// What the chain's nodes cost is being measured, and the wallets must not be late, so their hosts count as twice as busy.
	sparingTheChain := func(a, b *share, n Need) int {
		weight := func(h *share) float64 {
			if h.chainNodes > 0 || h.loadCores > 0 {
				return 2 * h.strain(n)
			}
			return h.strain(n)
		}
		return cmp.Or(cmp.Compare(weight(a), weight(b)), leastStrained(a, b, n))
	}
	l.put(s, slices.Concat(l.Role(HubNode), l.linkPrimaries(), l.Role(LinkNode)), forOtherChains, sparingTheChain)
	l.put(s, slices.Concat(l.Role(Courier), l.Role(Relayer, Watcher)), func(*share) bool { return true }, sparingTheChain)
	// To other machines a stranger has its host's address, and nodes may hold that against whoever shares it.
	l.put(s, l.Role(Stranger), func(h *share) bool { return !h.services && h.chainNodes == 0 }, sparingTheChain)
}

// canSpare reports whether the chain's nodes can do without the largest few hosts, and still each have one that is no smaller than the least.
func (l *Layout) canSpare(few int) bool {
	others := slices.SortedFunc(slices.Values(l.shares[1:]), func(a, b *share) int { return cmp.Compare(b.Has.Cores, a.Has.Cores) })
	last := len(l.Chain.Nodes) - 1
	return last+few < len(others) && others[last+few].Has.Cores == others[last].Has.Cores
}

// put places each process that has no host yet on the best of the preferred
// hosts that hold it, or else of all that do. If none does, Fits will say so.
func (l *Layout) put(s scenario.Scenario, processes []*Process, preferred func(*share) bool, compare func(a, b *share, n Need) int) {
	for _, p := range processes {
		if p.placed {
			continue
		}
		need := l.needOf(s, p)
		reluctance := func(h *share) int {
			switch {
			case !h.holds(need):
				return 2
			case !preferred(h):
				return 1
			}
			return 0
		}
		best := slices.MinFunc(l.shares, func(a, b *share) int {
			return cmp.Or(cmp.Compare(reluctance(a), reluctance(b)), compare(a, b, need))
		})
		p.Host, p.placed, best.used = best.Host, true, best.used.plus(need)
		best.validators, best.services = best.validators || p.IsNode(), best.services || p.IsService()
		if p.Role == Load {
			best.loadCores += need.Cores
		}
		if p.IsNode() && p.Chain == l.Chain.ID {
			best.chainNodes++
		}
	}
}

// Fits reports the first few hosts that would need more than they have.
func (l *Layout) Fits() error {
	const shown = 3
	var errs []error
	lacks := func(h *share, what string, need, has float64) {
		if need > has {
			errs = append(errs, fmt.Errorf("too little %s: %s would need about %s, and has %s", what, h.Name, humanize.Bytes(uint64(need)), humanize.Bytes(uint64(has))))
		}
	}
	for _, h := range l.shares {
		lacks(h, "memory", h.used.MemoryBytes, h.Has.MemoryBytes)
		lacks(h, "disk", h.used.DiskBytes, h.Has.DiskBytes)
		if len(l.shares) > 1 && h.loadCores > h.Has.Cores {
			errs = append(errs, fmt.Errorf("too few cores: %s would need about %.1f for its wallets to keep up, and has %g", h.Name, h.loadCores, h.Has.Cores))
		}
		if h.FirstPort <= lastPort && h.FirstPort+h.ports-1 > lastPort {
			errs = append(errs, fmt.Errorf("too few ports: %s would need %d from %d, and may not pass %d", h.Name, h.ports, h.FirstPort, lastPort))
		}
	}
	return errors.Join(errs[:min(shown, len(errs))]...)
}

// Need is what a host's share is expected to use.
func (l *Layout) Need(host string) Need { return l.byHost[host].used }

// Ports is how many ports a host needs.
func (l *Layout) Ports(host string) int { return l.byHost[host].ports }

// On lists those of the processes that a host runs.
func On(host string, processes []*Process) []*Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *Process) bool { return p.Host.Name != host })
}
