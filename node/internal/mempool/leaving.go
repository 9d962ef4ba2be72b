package mempool

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"example.org/changeover/node/internal/mempool/custody"
)

const (
	// partingPatience is how long a node that is stopping waits for any progress. Container runtimes allow 10 s.
	partingPatience, longestParting = 8 * time.Second, time.Minute
	// retiringFor is how long after its release a validator gives no receipt, since its whole set may go at once. Later it is a full node like any other.
	retiringFor = 10 * time.Minute
	// passingGap is as long as a transaction is refused only because its predecessor is on its way.
	passingGap = 2 * time.Second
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
	return f.Handoff(f.backlogged.Load())
}

// neededReceipt is a lasting one if this node and its twin may leave together, as the old set is meant to.
func (f *Front) neededReceipt() custody.Receipt {
	near, stays := f.handoff()
	return receiptOf(near && !stays || f.isRetiring())
}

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
		if f.served || f.ServedWithin != nil && f.ServedWithin(retiringFor) { // it may have restarted since
			f.retired.Store(new(time.Now()))
		}
		f.owing = append([]*custody.Entry{}, f.custody.list(isPromised)...)
	}
	f.custody.locked(func(*custody.Book) {
		f.owing = slices.DeleteFunc(f.owing, needsNoBlock)
	})
	return len(f.owing) == 0
}

// needsNoBlock is true of what has left, and of what no block could take until its signer does something.
func needsNoBlock(e *custody.Entry) bool {
	lasted, cause := e.Refusal()
	return e.Stage() >= custody.Spent || errors.As(cause, new(Refusal)) || refusalOf(e) != nil && lasted > passingGap
}

// HandOn comes before a clean stop. It returns once all that the node owes is in a block, or with a peer that is not leaving too.
// It gives up if nothing comes of that, since it is all on the disk. progress is called when there is some.
func (f *Front) HandOn(progress func()) {
	f.stopping.Store(true)
	f.custody.locked((*custody.Book).Part)
	owing := func() int {
		return len(f.custody.list(func(e *custody.Entry) bool { return isPromised(e) && e.Alone() }))
	}
	least := owing()
	if least == 0 || f.Peers == nil {
		return
	}
	progress()
	for began, since := time.Now(), time.Now(); time.Since(since) < partingPatience && time.Since(began) < longestParting && f.mayHavePeers(); {
		time.Sleep(seekEvery / 4)
		if left := owing(); left == 0 {
			time.Sleep(seekEvery) // for the requests to reach the other peers too, since the one that answered may be about to stop
			return
		} else if left < least && time.Since(since) > time.Second {
			least, since = left, time.Now()
			progress()
		}
	}
	f.Log.Error("No peer has given a receipt for some accepted transactions. Keep this home, and start it again to have them offered", "count", owing())
}

// mayHavePeers is true too of a node that has yet to dial them.
func (f *Front) mayHavePeers() bool {
	return len(f.Peers()) > 0 || f.Alone == nil && time.Since(f.opened) < partingPatience
}

// Owes reports whether a stop would have anything to hand on.
func (f *Front) Owes() bool { return len(f.custody.list(isPromised)) > 0 }

// HandOnUnstarted is [Front.HandOn] for a front end that has never run. It needs no backend or state, and leaves the log as it is.
func (f *Front) HandOnUnstarted(progress func()) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go f.seekReceipts(ctx)
	f.HandOn(progress)
}
