package scenario

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// What keeps a drawn scenario within the promises.
const (
	// A set gets one fault that is dishonest, loses sign state or is never
	// undone, on this much of its power. It stays under a third when a third of
	// the rest is shed, or a tenth of the hub's power is moved.
	lastingShare = "20%"
	// Faults that may stop a chain last this long together. The promises excuse
	// no part of a stall that is shorter than 60 s, so recovery needs the rest.
	outageBudget = 40 * time.Second
)

// Seeds up to this one are the recorded fault tests, of one handoff to the hub. Later ones draw a route.
const lastSeedWithoutRoute = 50

// Seeds up to this one draw convenient settings. Later ones also draw what real chains have, and the faults that go with it.
const lastPlainSeed = 1_000_000

// Random draws a small scenario whose faults are all within what the promises
// cover, so that any failure is a bug. A seed always gives the same text.
func Random(seed int64) string {
	d := &dice{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), outageLeft: outageBudget, real: seed > lastPlainSeed}
	if seed > lastSeedWithoutRoute {
		d.itinerary = drawItinerary(seed)
	}
	d.drawOpenness(seed)
	d.printf("name = \"random-%d\"\nseed = %d\n", seed, seed)
	d.network(seed)

	outcome := Switched
	if d.IntN(12) == 0 {
		outcome, d.cancelled = Waiting, true
		d.printf("\n[[faults]]\nat = \"planned\"\ndo = %q\n", Cancel)
	} else if d.itinerary != nil {
		thoughts := d.itinerary.secondThoughts()
		d.reconsidered = thoughts != ""
		d.printf("%s", thoughts)
	}
	d.followFaults()
	d.realFaults()
	rare := []func(){d.lastingOnOld, d.lastingOnNew, d.lastingOnCarrier, d.churn, d.oldSetLeaves}
	for _, fault := range rare {
		if d.IntN(2) == 0 {
			fault()
		}
	}
	for range d.between(1, 3) {
		among(d, d.outage, d.outage, d.badNetwork, d.badCarrier)()
	}
	d.openFaults()
	d.printf("\n[expect]\noutcome = %q\n", outcome)
	return d.text.String()
}

// dice write a scenario as they are thrown.
type dice struct {
	*rand.Rand
	text         strings.Builder
	outageLeft   time.Duration
	cancelled    bool
	reconsidered bool // a plan is cancelled, and approved again
	shared       int
	real         bool       // see random_real.go
	open         *openness  // see random_open.go
	itinerary    *itinerary // nil for one handoff to the hub
}

func (d *dice) network(seed int64) {
	powers, links := []string{"equal", "zipf:0.5", "zipf:0.9"}, d.between(1, 2)
	d.printf("\n[chain]\nvalidators = %d\npower = %q\naccounts = 2_000\nstate = %q\n",
		d.between(5, 6), among(d, powers...), among(d, "2MB", "10MB"))
	blockTime := among(d, "200ms", "500ms", "1s")
	d.printf("block_time = %q\n", blockTime)
	d.sentryKey(blockTime)
	d.appKey(seed)
	d.realKey("inflation", `"0%"`, `"7%"`, `"20%"`)
	d.printf("\n[hub]\nvalidators = %d\npower = %q\n", d.between(5, 7), among(d, powers...))
	d.shared = among(d, 0, 0, 0, 1, 2)
	d.printf("shared = %d\nchurn = %q\n", d.shared, among(d, "0s", "5s", "20s"))
	d.realKey("epoch", "5", "5", "20", "60")
	d.printf("\n[plan]\npatience = \"15s\"\n")
	if d.itinerary != nil {
		d.printf("route = [\"%s\"]\n", strings.Join(d.itinerary.names(), `", "`))
	}
	d.printf("\n[links]\nchains = %d\nordered = %d\npacket_timeout = %q\ntrust_level = %q\nwatchers = %d\n",
		links, d.between(0, links), among(d, "15s..90s", "2m", "10m"), among(d, "1/3", "2/3"), d.between(0, 1))
	d.v2Key(seed, links)
	d.couriersTable(seed)
	d.printf("\n[[relayers]]\ncount = 2\nstyle = %q\nlinks = 0\n", among(d, Skip, Bisect))
	d.printf("\n[load]\nrate = %d\ncross_chain = 0.15\nbefore = \"8s\"\nafter = \"30s\"\n", among(d, 20, 50, 80))
	d.realKey("fixed", "0.0", "0.1", "0.3")
}

func (d *dice) lastingOnOld() { d.lasting(OldNodes) }
func (d *dice) lastingOnNew() { d.lasting(NewNodes) }

func (d *dice) lasting(group Group) {
	who := fmt.Sprintf("%s:%s", group, lastingShare)
	switch do := among(d, Leave, Wipe, Rollback, Corrupt, Lie, Equivocate, Skew); do {
	case Wipe, Rollback, Corrupt:
		d.fault(d.trigger(), do, who, d.seconds(1, 8), "")
	case Skew:
		d.fault(d.trigger(), do, who, 0, among(d, "-30s", "3s", "1h"))
	default:
		d.fault(d.trigger(), do, who, 0, "")
	}
}

// lastingOnCarrier leaves an honest one: there are two couriers, and two relayers on every link.
func (d *dice) lastingOnCarrier() {
	d.fault(d.trigger(), among(d, Leave, Lie, Drop), among(d, "relayer:1", "courier:1"), 0, "")
}

func (d *dice) churn() {
	d.fault(d.trigger(), Churn, "hub:all", 0, fmt.Sprintf("%d%%", d.between(3, 10)))
}

func (d *dice) oldSetLeaves() {
	if !d.cancelled {
		d.fault(among(d, "handoff+1blocks", "handoff+2blocks", "handoff+10s"), Leave, "old:all", 0, "")
	}
}

// outage may take any amount of power away, for a while.
func (d *dice) outage() {
	group := among(d, OldNodes, OldNodes, NewNodes, NewNodes, NewNodes, HubNodes, LinkNodes)
	pick := among(d, "all", "1", "30%", "45%", "top:2", "rank:2..3", "proposer")
	if group == LinkNodes {
		pick = among(d, "all", "1")
	}
	if lasts := min(d.seconds(2, 20), d.outageLeft); lasts > 0 {
		d.outageLeft -= lasts
		d.fault(d.trigger(), among(d, Kill, Kill, Pause, Partition), fmt.Sprintf("%s:%s", group, pick), lasts, "")
	}
}

func (d *dice) badNetwork() {
	who := among(d, "old:45%", "old:all", "new:45%", "new:all", "hub:30%", "relayer:all", "courier:all")
	if d.IntN(2) == 0 {
		d.fault(d.trigger(), Slow, who, d.seconds(10, 40), among(d, "30ms", "100ms", "250ms"))
	} else {
		d.fault(d.trigger(), Throttle, who, d.seconds(10, 40), among(d, "1MB/s", "5MB/s"))
	}
}

func (d *dice) badCarrier() {
	do := among(d, Reorder, Reorder, Duplicate, Duplicate, Drop, Lie, Kill, Pause, Partition)
	d.fault(d.trigger(), do, among(d, "relayer:all", "courier:all"), d.seconds(5, 30), "")
}

// trigger favours the blocks around the handoff, where most can go wrong.
func (d *dice) trigger() string {
	triggers := []string{"start+3s", "planned", fmt.Sprintf("planned+%ds", d.between(1, 10))}
	if !d.cancelled {
		triggers = slices.Concat(triggers, []string{
			fmt.Sprintf("syncing:%d%%", d.between(10, 60)), "ready", "ready+2blocks",
			"handoff-3blocks", "handoff-2blocks", "handoff-1blocks", "handoff", "handoff", "handoff+1blocks",
			fmt.Sprintf("handoff+%ds", d.between(2, 20)),
		})
	}
	return among(d, triggers...)
}

func (d *dice) fault(at string, do Verb, who string, lasts time.Duration, amount string) {
	var leg int
	if d.itinerary != nil {
		var fits bool
		if leg, fits = d.itinerary.place(do, who, lasts, d.cancelled); !fits {
			return
		}
	}
	d.printf("\n[[faults]]\nat = %q\ndo = %q\nwho = %q\n", at, do, who)
	if leg > 0 {
		d.printf("handoff = %d\n", leg+1)
	}
	if lasts > 0 {
		d.printf("for = %q\n", lasts)
	}
	if amount != "" {
		d.printf("amount = %q\n", amount)
	}
}

func (d *dice) printf(format string, args ...any) { fmt.Fprintf(&d.text, format, args...) }
func (d *dice) between(least, most int) int       { return least + d.IntN(most-least+1) }

func (d *dice) seconds(least, most int) time.Duration {
	return time.Duration(d.between(least, most)) * time.Second
}

func among[T any](d *dice, choices ...T) T { return choices[d.IntN(len(choices))] }
