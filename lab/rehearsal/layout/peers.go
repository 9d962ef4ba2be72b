package layout

import (
	"math/rand/v2"
	"slices"
)

const (
	// fullMesh is the largest group whose members are all peers of each other.
	fullMesh = 9
	rings    = 3
)

// connect makes two nodes peers. Each dials the other, so that whichever
// comes back after a fault need not wait to be called.
func connect(a, b *Process) {
	if a != b && !slices.Contains(a.Peers, b) {
		a.Peers, b.Peers = append(a.Peers, b), append(b.Peers, a)
	}
}

// mesh joins a group. A node's traffic grows with its peers, so in a large
// group it has six: its neighbours on three rings. The first is in order of
// power, so that the loss of any range of ranks leaves the rest joined. The others
// are drawn, which makes the graph about as narrow as any with six.
func (l *Layout) mesh(nodes []*Process) {
	if len(nodes) <= fullMesh {
		for i, node := range nodes {
			for _, other := range nodes[i+1:] {
				connect(node, other)
			}
		}
		return
	}
	draws, ring := l.Draws("peers/"+nodes[0].Name), slices.Clone(nodes)
	next := func(i int) *Process { return ring[(i+1)%len(ring)] }
	repeatsAnEdge := func() bool {
		for i, node := range ring {
			if slices.Contains(node.Peers, next(i)) {
				return true
			}
		}
		return false
	}
	for range rings {
		const tries = 10_000 // about one order in sixty repeats none
		for try := 0; try < tries && repeatsAnEdge(); try++ {
			shuffle(draws, ring)
		}
		for i, node := range ring {
			connect(node, next(i))
		}
	}
}

// bridge gives each node of either group some peers in the other. In a small
// network that is three, so that a joiner isn't left with only a dead peer and
// a liar. In a large one its own group has other ways across.
func bridge(joiners, founders []*Process) {
	fewer, more := min(len(joiners), len(founders)), max(len(joiners), len(founders))
	peers := 3
	if fewer > fullMesh {
		peers = max(1, 2*fewer/more)
	}
	for i := range more {
		for j := range peers {
			connect(joiners[i%len(joiners)], founders[(i+j*max(1, len(founders)/peers))%len(founders)])
		}
	}
}

// Draws returns the random numbers for one purpose, which are the same on every host.
func (l *Layout) Draws(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8([32]byte(Secret(l.Seed, purpose))))
}

func shuffle(draws *rand.Rand, processes []*Process) {
	draws.Shuffle(len(processes), func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
}
