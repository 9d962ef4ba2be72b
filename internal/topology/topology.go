// Package topology says which validators should be peers of each other.
//
// A node's traffic grows with its peers, and a block takes three trips across the network. So the largest validators, whose votes
// make most of a quorum and who propose most blocks, are one hop apart, and every other is at most two hops from them.
// See journal/the-square-of-the-set.md.
package topology

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"
)

const (
	// The core is a full mesh of the largest validators.
	core = 9
	// The next largest each have two peers in the core. Each of the rest has one among them.
	middle = 4 * core
	// Backbone is how many of the largest validators carry traffic for others.
	Backbone = core + middle
)

// A Validator has a name that is distinct.
type Validator struct {
	Name  string
	Power int64
}

// Peers returns the indexes of each validator's peers. Whoever is given a peer is given to it too, in whatever order the validators come.
func Peers(validators []Validator) [][]int {
	peers := make([][]int, len(validators))
	connect := func(a, b int) {
		if a != b && !slices.Contains(peers[a], b) {
			peers[a], peers[b] = append(peers[a], b), append(peers[b], a)
		}
	}
	ranked := make([]int, len(validators))
	for i := range ranked {
		ranked[i] = i
	}
	slices.SortFunc(ranked, func(a, b int) int {
		return cmp.Or(cmp.Compare(validators[b].Power, validators[a].Power), cmp.Compare(validators[a].Name, validators[b].Name))
	})
	for rank, validator := range ranked {
		for _, larger := range largerPeers(rank) {
			connect(validator, ranked[larger])
		}
	}

	// A line and a ring hold the rest together without those. The line is in order of power, so that it survives the loss of the largest.
	// The ring is in order of hashes, which makes short paths.
	for rank := 1; rank < len(ranked); rank++ {
		connect(ranked[rank-1], ranked[rank])
	}
	byHash := slices.SortedFunc(slices.Values(ranked), func(a, b int) int {
		first, second := sha256.Sum256([]byte(validators[a].Name)), sha256.Sum256([]byte(validators[b].Name))
		return bytes.Compare(first[:], second[:])
	})
	for i, validator := range byHash {
		connect(validator, byHash[(i+1)%len(byHash)])
	}
	return peers
}

func largerPeers(rank int) (ranks []int) {
	switch {
	case rank < core:
		for larger := range rank {
			ranks = append(ranks, larger)
		}
		return ranks
	case rank < Backbone:
		return []int{rank % core, (rank + rank/core) % core} // no two have the same pair
	}
	return []int{core + rank%middle}
}
