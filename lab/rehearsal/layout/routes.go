package layout

import (
	"cmp"
	"slices"

	"example.org/changeover/lab/rehearsal/scenario"
)

// Route is a proxy on the dialler's host, for one of the addresses that it dials.
type Route struct {
	From, To       *Process
	Listen, Target string // host:port
}

// assignAddresses gives ports to processes that have their hosts.
func (l *Layout) assignAddresses(s scenario.Scenario) {
	l.Exchange = l.listen(l.shares[0].Host)
	hasDoors := slices.ContainsFunc(l.Chain.Nodes, func(p *Process) bool { return l.mayStrike(p, scenario.WireVerbs...) })
	for _, p := range l.Processes {
		if p.IsNode() || p.Role == Gateway {
			p.RPC, p.GRPC = l.listen(p.Host), l.listen(p.Host)
		}
		if p.IsNode() || p.Role == Seed {
			p.P2P = l.listen(p.Host)
		}
		if hasDoors && (p.Role == Seed || len(p.Seeds) > 0) {
			p.Door = l.listen(p.Host)
		}
		own := p.IsNode() && p.Chain == l.Chain.ID
		if own || p.Role == LinkNode || p.IsService() || p.Role == Relayer || p.Role == Stranger {
			p.Profiler = l.listen(p.Host.inward())
			if own && !p.StockStore {
				p.Swarm = l.listen(p.Host)
			}
		}
		if p.Group.Style == scenario.Hermes {
			p.REST = l.listen(p.Host.inward())
		}
		if p.IsNode() && !HasRogueBuild(s, p) && l.mayStrike(p, scenario.Lie) {
			p.Front = l.listen(p.Host)
		}
	}
}

// HasRogueBuild reports whether a node can misbehave from inside. Any other needs an accomplice.
func HasRogueBuild(s scenario.Scenario, node *Process) bool {
	return s.Daemon == nil && !node.StockComet && node.Role != HubNode && node.Role != LinkNode
}

// listen takes a host's next port.
func (l *Layout) listen(host Host) string {
	h := l.byHost[host.Name]
	h.ports++
	return host.port(h.ports - 1)
}

// layRoutes works out how each process reaches those that it dials.
func (l *Layout) layRoutes() {
	for _, p := range l.Processes {
		for _, peer := range p.Peers {
			if l.route(p, peer, peer.P2P); peer.Swarm != "" {
				l.route(p, peer, peer.Swarm)
			}
		}
		for _, other := range l.Chain.Nodes { // a peer announces only its swarm's port, which has no door
			if p.IsNode() && p.Door != "" && other.Door != "" && other.Swarm != "" && other != p && !slices.Contains(p.Peers, other) {
				p.Servers = append(p.Servers, other)
				l.route(p, other, other.Swarm)
			}
		}
		if p.Joins() {
			l.route(p, l.Hub.Gateway, l.Hub.Gateway.RPC) // for its root of trust
		}
		for _, node := range p.Backends {
			l.route(p, node, node.RPC)
			l.route(p, node, node.GRPC)
		}
		switch p.Role { // faults do not come between the others and their endpoints
		case OldNode, NewNode, Sentry, FullNode:
			l.route(p, l.Chain.Gateway, l.Chain.Gateway.RPC) // for the light client that checks the state that it fetches
		case Load:
			for _, chain := range append([]Chain{l.Chain}, l.Links...) {
				for _, node := range p.Endpoint(chain).Backends {
					l.route(p, node, node.RPC)
				}
			}
		case Relayer, Courier:
			for _, chain := range l.Served(p) {
				gateway := p.Endpoint(chain)
				if l.route(p, gateway, gateway.RPC); p.Group.Style == scenario.Hermes {
					l.route(p, gateway, gateway.GRPC)
				}
			}
		}
	}
}

// route puts a proxy between two processes only if a fault may need one there: it costs as much as the traffic itself.
func (l *Layout) route(from, to *Process, target string) {
	dialled := target
	if target == to.RPC {
		dialled = cmp.Or(to.Front, target)
	}
	struck := l.mayStrike(from, scenario.WireVerbs...) || l.mayStrike(to, scenario.WireVerbs...)
	if struck && !l.Mirrors(from) {
		route := Route{From: from, To: to, Listen: l.listen(from.Host.inward()), Target: dialled}
		l.Routes, dialled = append(l.Routes, route), route.Listen
	}
	if from.via == nil {
		from.via = map[string]string{}
	}
	from.via[target] = dialled
}

// Mirrors reports whether a process applies the network's faults to its own messages, and so needs no proxies.
// A load client does, unless there is a cap on bandwidth, which all of a node's connections must share.
func (l *Layout) Mirrors(p *Process) bool {
	uses := func(verbs ...scenario.Verb) bool {
		return slices.ContainsFunc(l.faults, func(f scenario.Fault) bool { return slices.Contains(verbs, f.Do) })
	}
	return p.Role == Load && uses(scenario.WireVerbs...) && !uses(scenario.Throttle)
}

func (l *Layout) mayStrike(p *Process, verbs ...scenario.Verb) bool {
	return slices.ContainsFunc(l.faults, func(f scenario.Fault) bool { return p.InGroup(f) && slices.Contains(verbs, f.Do) })
}
