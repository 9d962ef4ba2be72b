package scenario

import (
	"fmt"
	"slices"
)

// Seeds above this one may also follow the hub, and draw what a followed chain does.
const lastSeedWithoutFollow = 10_000_000

// followFaults come before those that burden a crew. A validator that leaves is such a burden: the rest have greater shares without it.
func (d *dice) followFaults() {
	if d.itinerary == nil || !slices.Contains(d.itinerary.route, FromFollow) {
		return
	}
	route := d.itinerary.route
	leg := len(route) - 1
	for route[leg] != FromFollow {
		leg--
	}
	do := among(d, append([]Verb{"", "", ""}, FollowVerbs...)...)
	if d.cancelled || slices.Contains(route, FromHub) {
		do = ""
	}
	d.printf("\n[follow]\npower_cap = %q\n", among(d, "1/3", "1/2"))
	if do == ForkHub { // the report must outlast all that may be drawn against the couriers and the chains
		d.printf("delay = \"3m\"\nmax_silence = \"10m\"\n")
	}
	if do == "" {
		return
	}
	d.printf("\n[[faults]]\nat = %q\ndo = %q\nhandoff = %d\n", fmt.Sprintf("handoff+%ds", d.between(1, 4)), do, leg+1)
	if do != ForkHub {
		d.printf("for = %q\n", d.seconds(10, 25))
	}
	if do == OptOut || do == Unbond {
		d.printf("who = \"hub:rank:5..5\"\n")
		d.itinerary.burdened = append(d.itinerary.burdened, MainCrew)
	}
}
