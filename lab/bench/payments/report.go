package main

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// The figures are of the blocks between these shares of the payments.
const warmUp, coolDown = 0.2, 0.95

// A span is the time from one block to a later one. The first block's own payments are not in it.
type span []block

func (s span) first() block { return s[0] }
func (s span) last() block  { return s[len(s)-1] }

func (s span) payments() float64 { return float64(s.last().total - s.first().total) }
func (s span) seconds() float64  { return s.last().seen.Sub(s.first().seen).Seconds() }
func (s span) rate() float64     { return s.payments() / s.seconds() }
func (s span) cpu() float64      { return (s.last().cpu - s.first().cpu).Seconds() }

// steal is the share of the cores' time that the machine's host withheld.
func (s span) steal() float64 { return s.last().cores.SharesSince(s.first().cores).Steal }

func (s span) waits() string {
	var waits []time.Duration
	for _, b := range s[1:] {
		waits = append(waits, b.waits...)
	}
	slices.Sort(waits)
	return fmt.Sprintf("waits of %.2f s at the median and %.2f s at most", waits[len(waits)/2].Seconds(), waits[len(waits)-1].Seconds())
}

func printTimeline(run span) {
	for from, to := 0, 1; to < len(run); to++ {
		if part := run[from : to+1]; part.seconds() >= 5 || to == len(run)-1 {
			fmt.Printf("to %3.0f s: %5.0f a second, %s\n", run[:to+1].seconds(), part.rate(), part.waits())
			from = to
		}
	}
}

func report(run span) error {
	reaching := func(share float64) int {
		return slices.IndexFunc(run, func(b block) bool { return float64(b.total) >= share*run.payments() })
	}
	steady := run[reaching(warmUp) : reaching(coolDown)+1]
	if len(steady) < 2 {
		return errors.New("the payments took too few blocks to measure: send more")
	}
	fmt.Printf("blocks %d to %d in %.1f s, %s; a validator kept %.2f cores busy\n",
		steady.first().height+1, steady.last().height, steady.seconds(), steady.waits(), steady.cpu()/steady.seconds())
	fmt.Printf("%.0f payments a second, %.0f µs for a payment, at %.0f%% steal\n", steady.rate(), 1e6*steady.cpu()/steady.payments(), 100*steady.steal())
	return nil
}
