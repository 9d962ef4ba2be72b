package load

import (
	"context"
	"sync/atomic"
	"time"

	"example.org/changeover/internal/wait"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A crowdBlock is one that had payments of the crowd's.
type crowdBlock struct {
	height   int64
	seen     time.Time
	payments int
}

func (c *crowd) noteSaved(height int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.blocks) == 0 || c.blocks[len(c.blocks)-1].height != height {
		c.blocks = append(c.blocks, crowdBlock{height: height, seen: time.Now()})
	}
	c.blocks[len(c.blocks)-1].payments++
}

// measure returns the best rate that the chain sustains, the rest of the load included. The crowd keeps so many payments
// waiting, and twice as many in each step, so that one step has enough to fill blocks and too few to be refused.
func (c *crowd) measure(offering, sending context.Context) float64 {
	const fewest, afterRefusal = 1000, 500 * time.Millisecond
	var waiting atomic.Int64
	answered := func(refused bool) {
		if refused {
			wait.Sleep(offering, afterRefusal)
		}
		waiting.Add(-int64(c.Batch))
	}
	for step := range scenario.CapacitySteps {
		for end := time.Now().Add(scenario.CapacityStep); time.Now().Before(end) && wait.Sleep(offering, leastSleep); {
			for waiting.Load() < fewest<<step && c.offer(sending, time.Now(), answered) {
				waiting.Add(int64(c.Batch))
			}
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return bestRate(c.blocks, scenario.CapacityStep) + c.client.cfg.Rate
}

// bestRate is from one block to another that is at least so much later.
func bestRate(blocks []crowdBlock, over time.Duration) (best float64) {
	for i, first := range blocks {
		payments := 0
		for _, last := range blocks[i+1:] {
			if payments += last.payments; last.seen.Sub(first.seen) >= over {
				best = max(best, float64(payments)/last.seen.Sub(first.seen).Seconds())
				break
			}
		}
	}
	return best
}
