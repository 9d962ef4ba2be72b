package layout

import (
	"fmt"
	"net"

	"example.org/changeover/lab/rehearsal/scenario"
)

// OwnAddress is the loopback address from which a stranger reaches the nodes on its own machine.
// Each is in a /24 of its own, and apart from 127.0.x.y, where a test may put its hosts.
func (p *Process) OwnAddress() string {
	return fmt.Sprintf("127.%d.%d.1", 1+p.Index/256%254, p.Index%256)
}

// routeStrangers leads every stranger to every port of the public nodes. Those on one host share
// their proxies, unless a fault may have to tell them apart: there would not be ports enough.
func (l *Layout) routeStrangers() {
	firstOn := map[string]*Process{}
	for _, stranger := range l.Role(Stranger) {
		if first := firstOn[stranger.Host.Name]; first != nil && !l.mayStrike(stranger, scenario.WireVerbs...) {
			stranger.via = first.via
			continue
		}
		firstOn[stranger.Host.Name] = stranger
		for _, node := range l.Chain.Public() {
			for _, target := range []string{node.P2P, node.RPC, node.Swarm} {
				if target != "" {
					l.route(stranger, node, target)
				}
			}
		}
	}
}

// StrangersWay is the address that a stranger dials to reach one of a node's. On its own host that is
// a loopback address, so that it can come from [Process.OwnAddress].
func (p *Process) StrangersWay(node *Process, target string) string {
	way := p.Via(target)
	if _, port, err := net.SplitHostPort(way); err == nil && way == target && node.Host.Name == p.Host.Name {
		return net.JoinHostPort(p.Host.inward().Address, port)
	}
	return way
}
