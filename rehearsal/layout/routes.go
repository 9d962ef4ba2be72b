package layout

import "slices"

// Route is a proxy on the dialler's host, for one of the addresses that it dials.
type Route struct {
	From, To       string // the names of the two processes
	Listen, Target string // host:port
}

func (l *Layout) route(from, to *Process, target string) {
	if from.proxies == nil {
		from.proxies = map[string]string{}
	}
	listen := l.listen(from.Host)
	from.proxies[target] = listen
	l.Routes = append(l.Routes, Route{From: from.Name, To: to.Name, Listen: listen, Target: target})
}

// connect makes two nodes peers. Each dials the other, so that whichever
// comes back after a fault need not wait to be called.
func (l *Layout) connect(a, b *Process) {
	if a == b || slices.Contains(a.Peers, b) {
		return
	}
	a.Peers, b.Peers = append(a.Peers, b), append(b.Peers, a)
	l.route(a, b, b.P2P)
	l.route(b, a, a.P2P)
}

// mesh joins nodes in a ring with chords. Up to nine are all peers of each
// other. More have eight peers each, since a node's traffic grows with its
// peers, and chords long enough that no stretch of failed nodes cuts the ring.
func (l *Layout) mesh(nodes []*Process) {
	n := len(nodes)
	for i, node := range nodes {
		for _, stride := range []int{1, max(2, n/36), max(3, n/11), max(4, n*3/8)} {
			l.connect(node, nodes[(i+stride)%n])
		}
	}
}

// bridge gives each node of either group some peers in the other. Three is
// enough that a joiner isn't left with only a dead peer and a liar.
func (l *Layout) bridge(joiners, founders []*Process) {
	const peers = 3
	for i := range max(len(joiners), len(founders)) {
		for j := range peers {
			l.connect(joiners[i%len(joiners)], founders[(i+j*max(1, len(founders)/peers))%len(founders)])
		}
	}
}
