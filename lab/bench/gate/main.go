// Command gate compares policies for the gate, by running the real package
// handoff in a seeded simulation. It prints the tables of journal/gate.md.
//
//	go run ./lab/bench/gate -seeds 200
package main

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"example.org/changeover/handoff"
)

// policy is a setting of the rules.
type policy struct {
	name  string
	rules handoff.Rules
	// rollCall is false to show the gate every live heartbeat as a fresh one,
	// since no rule turns the roll call off.
	rollCall bool
}

const never = math.MaxInt64

var policies = []policy{
	{name: "bare two-thirds", rules: handoff.Rules{Patience: time.Nanosecond, Margin: handoff.Fraction{Numerator: 666_667, Denominator: 1e6}, MaxAbsentProposers: never}},
	{name: "margin alone", rules: handoff.Rules{Patience: never, MaxAbsentProposers: never}},
	{name: "+ patience", rules: handoff.Rules{MaxAbsentProposers: never}},
	{name: "+ look-ahead"},
	{name: "+ roll call (default)", rollCall: true},
}

func main() {
	seeds := flag.Int("seeds", 200, "runs of each policy in each world")
	validators := flag.Int("validators", 180, "size of the new set")
	flag.Parse()

	for _, stake := range []struct {
		name string
		skew float64
	}{{"Zipf 0.9", 0.9}, {"Equal", 0}} {
		fmt.Printf("\n%s stake\n\n| World | Policy | Switched | After (median) | Wait p50 | p99 | Worst | Over 60 s |\n", stake.name)
		fmt.Println("|---|---|---|---|---|---|---|---|")
		for _, w := range worlds {
			for _, p := range policies {
				outcomes := make([]outcome, *seeds)
				var runs sync.WaitGroup
				for seed := range outcomes {
					runs.Go(func() { outcomes[seed] = simulate(p, w.draw(zipfSet(*validators, stake.skew, seed), seed)) })
				}
				runs.Wait()
				fmt.Printf("| %s | %s | %s |\n", w.name, p.name, summarise(outcomes))
			}
		}
	}
}

func summarise(outcomes []outcome) string {
	var afters, waits []int
	broken := 0
	for _, o := range outcomes {
		if !o.switched {
			continue
		}
		afters, waits = append(afters, o.after), append(waits, o.slowestWait)
		if o.slowestWait > 60 {
			broken++
		}
	}
	if len(waits) == 0 {
		return "0 | | | | |"
	}
	return fmt.Sprintf("%d | %d s | %d s | %d s | %d s | %d", len(waits),
		percentile(afters, 50), percentile(waits, 50), percentile(waits, 99), percentile(waits, 100), broken)
}

func percentile(values []int, percent int) int {
	slices.Sort(values)
	return values[(len(values)*percent+99)/100-1]
}
