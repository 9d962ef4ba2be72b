package signer

import "math"

// knowledge is what the guard can say of its key, for those who must not wait for its lock: that is held while a signature is synced.
type knowledge struct {
	signs bool
	// wholeFrom is the first height at which the key can have signed nothing that this process does not know of.
	wholeFrom int64
	// lockedAt is the height at which it may have helped to decide a block. Whoever has is locked on that block for good, unless it has lost its data.
	lockedAt int64
}

// publish comes after each tick and each change of the lease, and before a vote leaves the guard.
func (g *Guard) publish() {
	j := g.policy
	k := knowledge{signs: j.standing != doubting}
	for _, lost := range []Position{j.lastLost, j.lostBefore} {
		if lost != (Position{}) {
			k.wholeFrom = max(k.wholeFrom, lost.Height+recentHeights+1)
		}
	}
	if j.lease.foreign() {
		k.wholeFrom = math.MaxInt64
	}
	if g.view.Locked {
		k.lockedAt = g.view.Height
	}
	if at := g.lock.Precommit.At.Height; g.lock.holdsAt(at) {
		k.lockedAt = max(k.lockedAt, at)
	}
	g.knowledge.Store(&k)
}

// Knows says whether this process signs for the key, whether it knows all that the key has signed at a height, and whether it is locked there or beyond.
func (g *Guard) Knows(height int64) (signs, all, locked bool) {
	k := g.knowledge.Load()
	if k == nil {
		return false, false, false
	}
	return k.signs, k.signs && height >= k.wholeFrom, k.lockedAt >= height
}
