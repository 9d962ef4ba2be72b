package faults

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"example.org/changeover/lab/rehearsal/scenario"
)

// A candidate is a process that a fault could strike.
type candidate struct {
	name  string
	power int64
	held  bool // by another fault
}

// A field is a selector's group as it stands.
type field struct {
	candidates []candidate
	// total is the power of the whole set, which may have members outside the
	// group. It is zero for a group without power.
	total    int64
	proposer string
}

// pick chooses whom a fault strikes, largest first.
func pick(f scenario.Fault, from field, random *rand.Rand) ([]string, error) {
	ranked := slices.Clone(from.candidates)
	slices.SortStableFunc(ranked, func(a, b candidate) int { return cmp.Compare(b.power, a.power) })
	if need := max(1, f.Who.N, f.Who.To); need > len(ranked) {
		return nil, fmt.Errorf("%s needs %d, and there are %d", f.Who, need, len(ranked))
	}

	var chosen []candidate
	switch f.Who.Pick {
	case scenario.All:
		chosen = ranked
	case scenario.Top:
		chosen = ranked[:f.Who.N]
	case scenario.Rank:
		chosen = ranked[f.Who.From-1 : f.Who.To]
	case scenario.Proposer:
		// A set that isn't seated starts with its largest member.
		chosen = ranked[max(0, slices.IndexFunc(ranked, func(c candidate) bool { return c.name == from.proposer })):][:1]
	case scenario.Share:
		chosen = share(shuffled(ranked, random), from.total, f.Who.Percent)
	case scenario.Drawn:
		chosen = draw(shuffled(ranked, random), f.Who.N, from.total, damagesDisk(f.Do))
	}

	names := []string{}
	for _, c := range ranked {
		if slices.Contains(chosen, c) {
			names = append(names, c.name)
		}
	}
	return names, nil
}

// shuffled puts first those that no fault holds, and within each part the validators.
func shuffled(candidates []candidate, random *rand.Rand) []candidate {
	order := slices.Clone(candidates)
	// From an order that doesn't depend on power, which churns.
	slices.SortFunc(order, func(a, b candidate) int { return cmp.Compare(a.name, b.name) })
	random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	slices.SortStableFunc(order, func(a, b candidate) int { return cmp.Compare(a.reluctance(), b.reluctance()) })
	return order
}

func (c candidate) reluctance() int {
	switch {
	case c.held:
		return 2
	case c.power == 0:
		return 1
	}
	return 0
}

// draw takes n from those that it is least reluctant to. If it must be sparing,
// they stay under a third of the power where they can, together with those
// already held if possible, and are otherwise the smallest.
func draw(order []candidate, n int, total int64, sparing bool) []candidate {
	if !sparing || total == 0 {
		return order[:n]
	}
	var held int64
	for _, c := range order {
		if c.held {
			held += c.power
		}
	}
	pool := slices.DeleteFunc(slices.Clone(order), func(c candidate) bool { return c.reluctance() > order[n-1].reluctance() })
	underAThird := (total - 1) / 3
	for _, room := range []int64{underAThird - held, underAThird} {
		if chosen := within(pool, n, room); len(chosen) == n {
			return chosen
		}
	}
	return smallest(pool, n)
}

// within takes the first n that fit in room together, or fewer if no n do.
func within(order []candidate, n int, room int64) (chosen []candidate) {
	for i, c := range order {
		if len(chosen) < n && c.power+powerOf(smallest(order[i+1:], n-len(chosen)-1)) <= room {
			chosen, room = append(chosen, c), room-c.power
		}
	}
	return chosen
}

func smallest(candidates []candidate, n int) []candidate {
	sorted := slices.Clone(candidates)
	slices.SortStableFunc(sorted, func(a, b candidate) int { return cmp.Compare(a.power, b.power) })
	return sorted[:min(n, len(sorted))]
}

func powerOf(candidates []candidate) (power int64) {
	for _, c := range candidates {
		power += c.power
	}
	return power
}

// share comes as near to a percentage as it can without going over: of power,
// or of count where there is none.
func share(order []candidate, total int64, percent float64) []candidate {
	const roundingSlack = 1e-9 // 30% of 10 is 3, whatever floating point says
	if total == 0 || percent == 100 {
		return order[:int(float64(len(order))*percent/100+roundingSlack)]
	}
	return fill(order, int64(float64(total)*percent/100+roundingSlack))
}

// fill solves subset sum, preferring earlier candidates among equal sums. Of
// sums closer than a 65,536th of the limit it keeps one, which bounds the work.
func fill(order []candidate, limit int64) []candidate {
	type subset struct {
		sum  int64
		last int
		rest *subset
	}
	width := limit>>16 + 1
	best := &subset{}
	bySum := make([]*subset, limit/width+1)
	bySum[0] = best
	for i, c := range order {
		for _, s := range slices.Backward(bySum) {
			if s == nil || c.power == 0 || s.sum+c.power > limit {
				continue
			}
			sum := s.sum + c.power
			if bySum[sum/width] == nil {
				bySum[sum/width] = &subset{sum, i, s}
			}
			if sum > best.sum {
				best = &subset{sum, i, s}
			}
		}
	}
	var chosen []candidate
	for s := best; s.rest != nil; s = s.rest {
		chosen = append(chosen, order[s.last])
	}
	return chosen
}
