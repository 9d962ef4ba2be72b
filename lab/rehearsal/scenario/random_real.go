package scenario

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// What seeds above lastPlainSeed draw as well. For earlier seeds, each of these throws no dice and writes nothing.

// realKey draws a setting for the table that was written last.
func (d *dice) realKey(key string, choices ...string) {
	if d.real {
		d.printf("%s = %s\n", key, among(d, choices...))
	}
}

// appKey has dice of its own, so that it disturbs no other draw.
func (d *dice) appKey(seed int64) {
	const stream = 0x617070
	if d.real && rand.New(rand.NewPCG(uint64(seed), stream)).IntN(3) == 0 {
		d.printf("app = %q\n", Wasm)
	}
}

func (d *dice) realFaults() {
	for _, fault := range []func(){d.crash, d.replan, d.delegate} {
		if d.real && d.IntN(2) == 0 {
			fault()
		}
	}
}

// crash is an outage that may first wait ten seconds for a commit.
func (d *dice) crash() {
	const commitLimit = 10 * time.Second
	lasts := d.seconds(1, 6)
	d.outageLeft -= lasts + commitLimit
	who := among(d, "old:45%", "old:all", "old:proposer", "new:45%", "new:all", "new:top:3", "new:proposer", "hub:45%", "link:1")
	d.fault(d.trigger(), Crash, who, lasts, "")
}

// replan must come before the swap. So it comes at once, or else the new set is held back
// for long enough that the chain may have shed some of the old.
func (d *dice) replan() {
	if d.cancelled || d.reconsidered {
		return
	}
	at := "planned"
	if d.shared == 0 && d.IntN(2) == 0 { // a shared node is needed for the old set's blocks
		at = "planned+20s"
		d.printf("\n[[faults]]\nat = \"planned\"\ndo = %q\nwho = \"new:all\"\nfor = \"35s\"\n", Pause)
	}
	d.printf("\n[[faults]]\nat = %q\ndo = %q\n", at, Replan)
}

// delegate gives so little to any one validator that those with a lasting fault stay under a third.
func (d *dice) delegate() {
	who, amount := "old:all", fmt.Sprintf("%d%%", d.between(1, 4))
	if d.IntN(2) == 0 {
		who, amount = among(d, "old:1", "new:1"), among(d, "0.001%", "2%")
	}
	d.printf("\n[[faults]]\nat = %q\ndo = %q\nwho = %q\namount = %q\n", d.trigger(), Delegate, who, amount)
}
