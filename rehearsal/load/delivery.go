package load

import "time"

const (
	// A payment that just misses one proposal is in the next, so it is overdue after two blocks.
	// With short blocks, gossip must be given some time as well.
	patienceBlocks = 2
	minPatience    = 300 * time.Millisecond
	// stallPatience applies when no blocks come. The node may have died with the payment in it.
	stallPatience = 2 * time.Second
	// maxDoublings bounds how far patience grows while resending does not help.
	maxDoublings = 2
)

// delivery is when a node last confirmed that it holds a payment.
type delivery struct {
	at      time.Time
	height  int64 // of the last block that the client had read by then
	resends int
}

// overdue reports whether the payment should have been in a block by now.
func (d delivery) overdue(now time.Time, height int64) bool {
	doublings, waited := min(d.resends, maxDoublings), now.Sub(d.at)
	return waited >= stallPatience<<doublings ||
		height-d.height >= patienceBlocks<<doublings && waited >= minPatience<<doublings
}
