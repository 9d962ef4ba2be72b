package layout

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"example.org/changeover/lab/rehearsal/scenario"
)

// A route of n handoffs has n+1 reigns. Reign 0 is the first set's, and leg k
// of the route, counted from 0, ends reign k and begins reign k+1.

// addChain adds a crew of nodes for each set that the route has. The smallest of the
// founding crew and of the main one share a node, which counts as new.
func (l *Layout) addChain(s scenario.Scenario) {
	l.Chain = mainChain(s.Daemon)
	reigns := s.Plan.Crews()
	add := func(node *Process, crews ...int) {
		node.crews, node.reigns = crews, reigns
		l.addNode(&l.Chain, node)
	}
	shared := s.Hub.Shared
	if !slices.Contains(reigns, scenario.MainCrew) {
		shared = 0
	}
	oldOnly, newOnly := s.Chain.Validators-shared, s.Hub.Validators-shared
	for i, power := range s.Chain.Powers[:oldOnly] {
		add(&Process{Name: name("old", i), Role: OldNode, Index: i, Power: power, GenesisPower: power}, scenario.FoundingCrew)
	}
	for i := range s.Chain.StockNodes {
		add(&Process{Name: name("stock", i), Role: OldNode, Index: oldOnly + i, StockStore: true}, scenario.FoundingCrew)
	}
	for crew := scenario.MainCrew; slices.Contains(reigns, crew); crew++ {
		leg := slices.Index(reigns, crew) - 1
		for i, power := range s.Hub.Powers {
			node := &Process{Name: name("new", i), Role: NewNode, Index: i, Power: power, Leg: leg}
			switch {
			case crew != scenario.MainCrew:
				node.Name = name(fmt.Sprintf("list%d-", leg+1), i)
			case i >= newOnly:
				node.GenesisPower = s.Chain.Powers[oldOnly+i-newOnly]
				add(node, scenario.FoundingCrew, crew)
				continue
			}
			add(node, crew)
		}
	}
	l.addSentries(s.Chain)
	drawKinds(l.Chain.Nodes, s)
	if s.Chain.FullNode {
		l.addFullNode()
	}
	if l.addSeeds(s.Chain.Seeds); s.Chain.Seeds == 0 || s.HasExtensions() {
		l.connectCrews(reigns)
	}
	l.addGateway(&l.Chain)
}

// addFullNode gives it peers in every set.
func (l *Layout) addFullNode() {
	const peersPerSet = 3
	full := &Process{Name: "full", Role: FullNode, StockComet: true, StockStore: true}
	for _, cohort := range l.Chain.Cohorts() {
		for _, peer := range cohort[:min(len(cohort), peersPerSet)] {
			connect(full, peer)
		}
	}
	l.addNode(&l.Chain, full)
}

// connectCrews gives a crew peers in every other, and not only in the next. An operator who keeps a
// retired node running lists nodes of each set that takes over, since the sets in between may leave.
func (l *Layout) connectCrews(reigns []int) {
	var earlier [][]*Process
	for reign, crew := range reigns {
		if slices.Index(reigns, crew) < reign {
			continue
		}
		nodes := fronts(l.Crew(reign))
		mesh(nodes)
		for _, founders := range earlier {
			bridge(nodes, founders)
		}
		earlier = append(earlier, nodes)
	}
}

// drawKinds settles what each node runs. A mixed chain has some of each kind, however few its nodes. With all three, so has each set.
func drawKinds(nodes []*Process, s scenario.Scenario) {
	places := rand.New(rand.NewPCG(uint64(s.Seed), uint64(len(nodes)))).Perm(len(nodes))
	for i, node := range nodes {
		kind := s.Chain.Node
		switch kind {
		case scenario.Mixed:
			kind = []scenario.NodeKind{scenario.Fast, scenario.Standard}[places[i]%2]
		case scenario.AllKinds:
			kind = []scenario.NodeKind{scenario.Fast, scenario.Standard, scenario.Stock}[(places[0]+i)%3]
		}
		node.Fast = kind == scenario.Fast
		node.StockComet = node.StockComet || kind == scenario.Stock
		node.StockStore = node.StockStore || node.StockComet || s.Daemon != nil && !s.Daemon.ChunkedStore
	}
}

// Crew lists the nodes that run the set of a reign, with any full nodes that come and go with them.
func (l *Layout) Crew(reign int) []*Process {
	return slices.DeleteFunc(slices.Clone(l.Chain.Nodes), func(p *Process) bool { return !p.Serves(reign) })
}

// Cohorts divides a chain's public nodes into groups that come and go together.
func (c Chain) Cohorts() (cohorts [][]*Process) {
	nodes := c.Public()
	for i, node := range nodes {
		if i == 0 || node.Principal().Role != nodes[i-1].Principal().Role || node.Leg != nodes[i-1].Leg {
			cohorts = append(cohorts, nil)
		}
		cohorts[len(cohorts)-1] = append(cohorts[len(cohorts)-1], node)
	}
	return cohorts
}

// Group lists those from whom a fault picks.
func (l *Layout) Group(f scenario.Fault) []*Process {
	return slices.DeleteFunc(slices.Clone(l.Processes), func(p *Process) bool { return !p.InGroup(f) })
}

// Serves reports whether the process is a node of a reign's crew.
func (p *Process) Serves(reign int) bool {
	return reign < len(p.reigns) && slices.Contains(p.crews, p.reigns[reign])
}

// PowerIn is the power that the scenario gives a node in a reign that it serves.
func (p *Process) PowerIn(reign int) int64 {
	if p.reigns[reign] == scenario.FoundingCrew {
		return p.GenesisPower
	}
	return p.Power
}

// InGroup reports whether a fault could pick the process. "old" and "new" are the
// sets on either side of the fault's handoff. A node in both counts as new, unless they are one crew.
func (p *Process) InGroup(f scenario.Fault) bool {
	switch f.Who.Group { // the rest are the same at every handoff
	case scenario.NewNodes:
		return p.Serves(f.Leg + 1)
	case scenario.OldNodes:
		return p.Serves(f.Leg) && (!p.Serves(f.Leg+1) || p.reigns[f.Leg] == p.reigns[f.Leg+1])
	default:
		return Role(f.Who.Group) == p.Role
	}
}
