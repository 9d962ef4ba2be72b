package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

// An openness is how a drawn network meets the world. It has dice of its own, so that drawing it disturbs no other draw.
type openness struct {
	*dice
	sentries  bool
	strangers int
}

// drawOpenness gives sentries only to networks that a machine of four cores can run with twice the nodes.
func (d *dice) drawOpenness(seed int64) {
	d.open = &openness{dice: &dice{Rand: rand.New(rand.NewPCG(uint64(seed), 2))}}
	if d.real {
		fewCrews := slices.Max(Plan{Route: d.itinerary.route}.Crews()) <= MainCrew
		d.open.sentries, d.open.strangers = d.open.IntN(2) == 0 && fewCrews, among(d.open.dice, 0, 0, 2, 4)
	}
}

// sentryKey is for the table of the chain, whose block time it needs to know.
func (d *dice) sentryKey(blockTime string) {
	if d.open.sentries = d.open.sentries && blockTime == "1s"; d.open.sentries {
		d.printf("sentries = 1\n")
	}
}

// openFaults come after all others.
func (d *dice) openFaults() {
	o := d.open
	o.cancelled = d.cancelled
	if lasts := min(o.seconds(2, 15), d.outageLeft); o.sentries && lasts > 0 && o.IntN(2) == 0 {
		o.fault(o.trigger(), among(o.dice, Kill, Pause, Partition), among(o.dice, "sentry:1", "sentry:30%", "sentry:all"), lasts, "")
	}
	if o.strangers > 0 {
		o.fault(among(o.dice, "start+3s", o.trigger()), Attack, "stranger:all", among(o.dice, 0, 30*time.Second), "")
		o.printf("\n[strangers]\ncount = %d\n", o.strangers)
	}
	d.printf("%s", o.text.String())
}
