package layout

import (
	"math/rand/v2"
	"slices"

	"example.org/changeover/internal/topology"
)

// fullMesh is the largest whose members are all peers of each other.
const fullMesh = 9

// connect makes two nodes peers. Each dials the other, so that whichever
// comes back after a fault need not wait to be called.
func connect(a, b *Process) {
	if a != b && !slices.Contains(a.Peers, b) {
		a.Peers, b.Peers = append(a.Peers, b), append(b.Peers, a)
	}
}

// mesh joins a group as `changeover peers --for` does. A sentry ranks by its validator's power.
func mesh(nodes []*Process) {
	validators := make([]topology.Validator, len(nodes))
	for i, node := range nodes {
		validators[i] = topology.Validator{Name: node.Name, Power: node.Principal().Power}
	}
	for i, peers := range topology.Peers(validators) {
		for _, peer := range slices.Sorted(slices.Values(peers)) {
			connect(nodes[i], nodes[peer])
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
