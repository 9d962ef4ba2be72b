package load

import "time"

const (
	// A payment that just misses one proposal is in the next, so it is overdue after two blocks.
	// With short blocks, gossip must be given some time as well.
	patienceBlocks = 2
	minPatience    = 300 * time.Millisecond
	// maxDoublings bounds how far patience grows while resending does not help.
	maxDoublings = 2
)

// delivery is when a node last confirmed that it holds a payment.
type delivery struct {
	at      time.Time
	height  int64 // of the last block that the client had read by then
	resends int
	flight  *flight // its last, if the gateway drains and the node takes any order
	begun   bool    // it has been sent, whatever came of that
}

// inHand reports whether a node has yet to answer for the payment, or has taken it and is not late with it.
func (d delivery) inHand(now time.Time, height int64) bool {
	return d.flight != nil && (!d.flight.hasLanded() || !d.flight.hasFailed() && !d.overdue(now, height))
}

// overdue reports whether the payment should have been in a block by now. Time alone does not
// make it so: when no blocks come, resending would only add to whatever is holding them up.
func (d delivery) overdue(now time.Time, height int64) bool {
	doublings := min(d.resends, maxDoublings)
	return height-d.height >= patienceBlocks<<doublings && now.Sub(d.at) >= minPatience<<doublings
}
