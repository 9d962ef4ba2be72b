package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

func (r *Report) attacksInWords() []Fact {
	if len(r.Attacks) == 0 {
		return nil
	}
	names, total := slices.Sorted(maps.Keys(r.Attacks)), 0
	for _, delivered := range r.Attacks {
		total += delivered
	}
	rarest := slices.MinFunc(names, func(a, b string) int { return cmp.Compare(r.Attacks[a], r.Attacks[b]) })
	return []Fact{{"Attacks", fmt.Sprintf("%d kinds, delivered %s times; the rarest, %s, %s times", len(names), count(total), rarest, count(r.Attacks[rarest]))}}
}
