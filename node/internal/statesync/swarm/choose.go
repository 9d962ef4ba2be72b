package swarm

import (
	"cmp"
	"math"
	"slices"
)

// choose returns the checkpoint above a height that is best fetched from these peers, or zero.
// mine is the one that the node has begun, if any.
//
// Nodes can help each other only if they fetch the same one, so each goes along with its neighbours,
// and where they differ, with the newer. But first come those that several peers have whole,
// and before that, those of peers that have not let the node down.
//
// Every node saves one at the same multiples of an interval, and others whenever its own memory fills. A node that began one of those
// would fetch it all from a single peer, so it takes one only for want of the former. The interval is zero if there is none.
func choose(peers []peer, mine, above, interval int64) int64 {
	type candidate struct {
		height           int64
		strikes, holders int
		begun            bool
	}
	var candidates []*candidate
	mostHolders := 0
	note := func(height int64, by peer) *candidate {
		i := slices.IndexFunc(candidates, func(c *candidate) bool { return c.height == height })
		if i < 0 {
			i, candidates = len(candidates), append(candidates, &candidate{height: height, strikes: math.MaxInt, begun: height == mine})
		}
		candidates[i].strikes = min(candidates[i].strikes, by.strikes)
		return candidates[i]
	}
	for _, p := range peers {
		for _, height := range slices.Compact(slices.Sorted(slices.Values(p.Checkpoints))) {
			if height > above {
				c := note(height, p)
				c.holders++
				mostHolders = max(mostHolders, c.holders)
			}
		}
	}
	for _, p := range peers {
		if p.Fetching > above && (mostHolders == 0 || slices.ContainsFunc(peers, func(q peer) bool { return q.whole(p.Fetching) })) {
			// A joiner's clean record does not vouch for a checkpoint that its holders have failed to give.
			note(p.Fetching, peer{strikes: math.MaxInt}).begun = true
		}
	}
	if len(candidates) == 0 {
		return 0
	}
	common := func(c *candidate) bool { return 2*c.holders > mostHolders }
	return slices.MaxFunc(candidates, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.strikes, a.strikes), compareBools(common(a), common(b)), compareBools(a.begun, b.begun),
			compareBools(isRegular(a.height, interval), isRegular(b.height, interval)), cmp.Compare(a.height, b.height))
	}).height
}

// isRegular reports whether a checkpoint is at a height that every node may save, as the genesis is.
func isRegular(height, interval int64) bool {
	return interval > 0 && (height%interval == 0 || height == 1)
}

// byRecord puts first the peers that have proven themselves, and among those the listed ones.
func byRecord(a, b peer) int {
	return cmp.Or(compareBools(b.proven(), a.proven()), cmp.Compare(a.strikes, b.strikes), compareBools(b.listed, a.listed))
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// median is what at least half of the claims reach, leaving out those of zero.
func median(peers []peer, claim func(peer) int64) int64 {
	var claims []int64
	for _, p := range peers {
		if value := claim(p); value > 0 {
			claims = append(claims, value)
		}
	}
	if len(claims) == 0 {
		return 0
	}
	slices.Sort(claims)
	return claims[(len(claims)-1)/2]
}
