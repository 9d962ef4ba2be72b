package mempool

import (
	"time"
)

// recallAfter is how long nothing more must have been dropped. While an overload lasts, a second sending would fare no better.
const recallAfter = 10 * time.Second

// A Recall has an unmodified peer send its mempool again. Such a peer sends each transaction once on a connection, and takes
// no notice when its own peers offer it again. So what this node has dropped would wait there for good, unless this node hangs up.
// It is for one connection, to a peer that the operator has named or that dialled this node. Nobody would redial any other.
type Recall struct{ dropped time.Time }

// Dropped is told of a transaction that found no room.
func (r *Recall) Dropped() { r.dropped = time.Now() }

// Due reports whether to hang up, if there is room now.
func (r *Recall) Due() bool {
	return !r.dropped.IsZero() && time.Since(r.dropped) >= recallAfter
}
