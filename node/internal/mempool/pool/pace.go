package pool

import "time"

const (
	// longestQueue is how much work the pool holds for clients, once it knows what the chain can do.
	longestQueue = 10 * time.Second
	// shortestQueue is CometBFT's default size. It is never worth refusing at less.
	shortestQueue = 5000
	paceBlocks    = 8
)

// pace is how many transactions a second the last blocks ran, for those that were busy, and 0 for the rest.
//
// Any other block shows only what was asked of the chain, and a stall shows nothing. So a peak that comes
// out of quiet, or what gathers in a stall, is bounded by the pool's size alone.
type pace [paceBlocks]float64

// note counts a block as busy if it was half full, or its execution took half of its time.
func (p *pace) note(b *block, enough int) {
	bytes, gas := b.bytes(), int64(0)
	for _, result := range b.results {
		gas += result.GasWanted
	}
	limits, rate := b.view.blockLimits(), 0.0
	halfFull := 2*bytes >= int64(enough) || limits.bytes > 0 && 2*bytes >= limits.bytes || limits.gas > 0 && gas >= limits.gas/2
	if b.interval > 0 && (halfFull || 2*b.took >= b.interval) {
		rate = float64(len(b.txs)) / b.interval.Seconds()
	}
	p[b.view.height()%paceBlocks] = rate
}

// bound is how many payments may wait, in a pool of some size.
func (p *pace) bound(size int) int {
	busy, best := 0, 0.0
	for _, rate := range p {
		if rate > 0 {
			busy, best = busy+1, max(best, rate)
		}
	}
	if busy < paceBlocks/2 {
		return size
	}
	return int(min(float64(size), max(shortestQueue, best*longestQueue.Seconds())))
}
