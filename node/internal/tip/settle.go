package tip

import (
	"context"
	"time"

	"example.org/changeover/internal/wait"
)

const (
	// longestCommit is how long a block may be in hand before callers stop waiting for it. Hermes waits 10 s.
	longestCommit = 7 * time.Second
	// wordAfter is how soon after a slow commit the validators have said that the next block is still to come.
	wordAfter = 1500 * time.Millisecond
)

type patienceKey struct{}

// Patient marks a call whose waits for blocks, however many, are to last no longer together than one for a slow commit.
func Patient(call context.Context) context.Context {
	if call.Value(patienceKey{}) != nil {
		return call
	}
	return context.WithValue(call, patienceKey{}, time.Now().Add(longestCommit+wordAfter))
}

// Waiting bounds one such wait.
func Waiting(call context.Context, longest time.Duration) (context.Context, context.CancelFunc) {
	if end, marked := call.Value(patienceKey{}).(time.Time); marked {
		longest = min(longest, time.Until(end))
	}
	return context.WithTimeout(call, longest)
}

// settling reports whether all that keeps the node from the tip is that it is slow to commit the chain's last block.
// The state before that block may not be called the latest, but a caller who waits will soon get the one after.
func (s Snapshot) settling() bool {
	wasSlow := s.Committed.Sub(s.inHand) > lateAfter
	switch v := s.View; {
	case s.Standing == Current: // the quorum's signatures may wait until CometBFT has saved its own state too
		return s.superseded() && v.Now.Sub(s.Committed) < longestCommit
	case s.Halted || v.BlockSyncing || v.ClockUnset || v.SteadilyLate > 0 || v.Proven > s.Height+1:
		return false
	case v.Executing:
		return v.Now.Sub(s.inHand) < longestCommit
	case s.Stalled(): // the rest of a quorum may be slower still
		return (wasSlow || s.superseded()) && v.Now.Sub(s.Committed) < longestCommit
	default:
		return wasSlow && v.Now.Sub(s.Committed) < wordAfter
	}
}

// Settled is [Tip.Now], once that is no longer settling. It waits within aside. Its caller must hold none of the application's locks.
func (t *Tip) Settled(ctx context.Context, aside func(ctx context.Context, wait func())) Snapshot {
	return outwait(ctx, aside, t.Now, Snapshot.settling)
}

// Fresh is [Tip.Settled] for an answer from the latest state. It also waits while that is [Snapshot.Unproven], and is not [Current] if it stays so.
func (t *Tip) Fresh(ctx context.Context, aside func(ctx context.Context, wait func())) Snapshot {
	return fresh(ctx, aside, t.Now)
}

func fresh(ctx context.Context, aside func(ctx context.Context, wait func()), judge func() Snapshot) Snapshot {
	now := outwait(ctx, aside, judge, func(s Snapshot) bool { return s.settling() || s.Unproven() })
	if now.Unproven() {
		now.Standing = Following
	}
	return now
}

// outwait returns the first snapshot that is not passing, or the last that there was time for.
func outwait(ctx context.Context, aside func(ctx context.Context, wait func()), judge func() Snapshot, passing func(Snapshot) bool) Snapshot {
	const poll = 50 * time.Millisecond
	now := judge()
	if !passing(now) {
		return now
	}
	aside(ctx, func() {
		ctx, cancel := Waiting(ctx, longestCommit+wordAfter)
		defer cancel()
		for passing(now) && wait.Sleep(ctx, poll) {
			now = judge()
		}
	})
	if now.Standing < Current {
		return judge() // the caller has since waited for its turn
	}
	return now
}

// inHand is when the node was first seen with a block that it had yet to commit.
type inHand struct {
	height int64
	since  time.Time
}

// inHandSince is of the block that the node is executing, or else of its last. It is now if that was never seen in hand.
func (j *judge) inHandSince(height int64, executing bool) time.Time {
	if executing {
		height++
	}
	if seen := j.inHand.Load(); seen != nil && seen.height == height {
		return seen.since
	}
	now := time.Now()
	if executing {
		j.inHand.Store(&inHand{height, now})
	}
	return now
}
