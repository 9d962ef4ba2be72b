package mempool

import (
	"errors"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"
)

const (
	// partingPatience is how long a node that is stopping waits for any progress. Container runtimes allow 10 s.
	partingPatience, longestParting = 8 * time.Second, time.Minute
	// retiringFor is how long after its release a validator gives no receipt, since its whole set may go at once. Later it is a full node like any other.
	retiringFor = 10 * time.Minute
)

func (f *Front) isLeaving() bool { return f.stopping.Load() || f.isRetiring() }

func (f *Front) isRetiring() bool {
	retired := f.retired.Load()
	return retired != nil && time.Since(*retired) < retiringFor
}

func (f *Front) handoff() (near, stays bool) {
	if f.Handoff == nil {
		return false, false
	}
	return f.Handoff()
}

// mayGoWithPeers reports whether this node and its twin may leave together, as the old set is meant to.
// A yes then needs a lasting receipt, which only a validator of the new set gives.
func (f *Front) mayGoWithPeers() bool {
	near, stays := f.handoff()
	return near && !stays || f.isRetiring()
}

// seeksLasting is false of a node that is stopping, for which any peer that is not is better than none.
func (f *Front) seeksLasting() bool { return f.mayGoWithPeers() && !f.stopping.Load() }

// mayPromiseToStay is false for every stranger, who would otherwise learn which nodes are validators.
func (f *Front) mayPromiseToStay(to p2p.ID) bool {
	_, stays := f.handoff()
	return stays && f.Listed(to)
}

// Drained is told after each block whether this validator is in the set, and whether the chain has released it.
// It returns true once blocks have taken all that it owed at its release, and that is still valid.
func (f *Front) Drained(member, released bool) bool {
	f.served = f.served || member
	released = released && f.restored.Load()
	if !released {
		f.owing = nil
		f.retired.Store(nil)
		return false
	}
	if f.owing == nil {
		if f.served {
			f.retired.Store(new(time.Now()))
		}
		f.owing = append([]*entry{}, f.custody.list(func(e *entry) bool { return e.wanted })...)
	}
	f.owing = slices.DeleteFunc(f.owing, func(e *entry) bool {
		return f.custody.hasDropped(e) || errors.As(f.custody.refusalOf(e.key), new(Refusal))
	})
	return len(f.owing) == 0
}

// HandOn comes before a clean stop. It returns once all that the node owes is in a block, or with a peer that is not leaving too.
// It gives up if nothing comes of that, since it is all on the disk. progress is called when there is some.
func (f *Front) HandOn(progress func()) {
	f.stopping.Store(true)
	owing := f.custody.list(func(e *entry) bool {
		e.twin, e.asks = nil, 0 // which may be stopping too
		return e.owed
	})
	if len(owing) > 0 {
		progress()
	}
	for began, since := time.Now(), time.Now(); time.Since(since) < partingPatience && time.Since(began) < longestParting; time.Sleep(10 * time.Millisecond) {
		before := len(owing)
		owing = slices.DeleteFunc(owing, func(e *entry) bool {
			return !f.custody.is(e.key, func(e *entry) bool { return e.lacksTwin(false) && !errors.As(e.refusal, new(Refusal)) })
		})
		if len(owing) == 0 || f.Peers == nil || len(f.Peers()) == 0 || !f.restored.Load() {
			return
		}
		if len(owing) < before && time.Since(since) > time.Second {
			since = time.Now()
			progress()
		}
	}
}
