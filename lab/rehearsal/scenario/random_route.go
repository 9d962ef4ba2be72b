package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// An itinerary is a drawn route. It has dice of its own, so that drawing it disturbs no other draw.
type itinerary struct {
	*rand.Rand
	route []Source
	// burdened lists the crews that have had their one lasting fault.
	burdened []int
}

func drawItinerary(seed int64) *itinerary {
	it := &itinerary{Rand: rand.New(rand.NewPCG(uint64(seed), 1))}
	// A first handoff to staking would be over before any proposal could cancel it.
	sources := []Source{FromHub, FromHub, FromList, FromStaking, FromStaking}
	if seed > lastSeedWithoutFollow {
		sources = append([]Source{FromFollow, FromFollow, FromFollow}, sources...)
	}
	it.route = append(it.route, sources[it.IntN(len(sources)-2)])
	for range it.IntN(3) {
		it.route = append(it.route, sources[it.IntN(len(sources))])
	}
	return it
}

func (it *itinerary) names() (names []string) {
	for _, source := range it.route {
		names = append(names, string(source))
	}
	return names
}

// secondThoughts now and then has a plan cancelled, and approved again.
func (it *itinerary) secondThoughts() string {
	leg := it.IntN(len(it.route))
	if it.IntN(4) > 0 || it.route[leg] == FromStaking {
		return ""
	}
	return fmt.Sprintf("\n[[faults]]\nat = \"planned\"\ndo = %q\nhandoff = %d\nfor = \"%ds\"\n", Cancel, leg+1, 3+it.IntN(8))
}

// place picks a handoff for a fault. It reports false if at each one the fault would go beyond the promises.
func (it *itinerary) place(do Verb, who string, lasts time.Duration, cancelled bool) (leg int, fits bool) {
	legs := it.Perm(len(it.route))
	if cancelled { // the route ends at its first plan
		legs = []int{0}
	}
	group, _, _ := strings.Cut(who, ":")
	lasting := lasts == 0 || do == Wipe || do == Rollback || do == Corrupt
	if !lasting || Group(group) != OldNodes && Group(group) != NewNodes {
		return legs[0], true
	}
	crews := Plan{Route: it.route}.Crews()
	for _, leg := range legs {
		crew := crews[leg]
		if Group(group) == NewNodes {
			crew = crews[leg+1]
		}
		switch {
		case strings.HasSuffix(who, ":all"):
			// The old set may go only once no handoff needs it, or the nodes that it shares with another.
			if leg == len(it.route)-1 && crews[leg+1] != crew {
				return leg, true
			}
		case !slices.Contains(it.burdened, crew):
			it.burdened = append(it.burdened, crew)
			return leg, true
		}
	}
	return 0, false
}
