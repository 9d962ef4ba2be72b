package history

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

const (
	// atTipWithin is how far a node may trail and still be at the tip, on top of two blocks.
	atTipWithin = 2 * time.Second
	// statusLife is how long a status speaks for its node. They are taken about once a second.
	statusLife = 10 * time.Second
)

// A Share says whether some power is enough of a total.
type Share func(power, total int64) bool

// TwoThirds starts the clock, though it cannot commit.
func TwoThirds(power, total int64) bool { return 3*power >= 2*total }

// Quorum can commit.
func Quorum(power, total int64) bool { return 3*power > 2*total }

// All is everyone.
func All(power, total int64) bool { return power == total }

// StatusAt returns what a node had last said of itself by t, or nil if it had fallen silent.
func (r *Run) StatusAt(node string, t time.Time) *record.Entry {
	statuses := r.Statuses[node]
	i := sort.Search(len(statuses), func(i int) bool { return statuses[i].At.After(t) })
	if i == 0 || t.Sub(statuses[i-1].At) > statusLife {
		return nil
	}
	return &statuses[i-1]
}

// AtTip reports whether an honest node held, at t, verified state at the tip, whatever it claimed.
func (r *Run) AtTip(node string, t time.Time) bool {
	e := r.StatusAt(node, t)
	if e == nil || !r.Honest(node) || !r.AtWork(node, t) || e.Status.Height < max(1, r.Main.TipAt(e.At.Add(-atTipWithin))-2) {
		return false
	}
	root := r.Main.RootAfter(e.Status.Height)
	return root == nil || bytes.Equal(root, e.Status.AppHash)
}

// ReadyAt is when a share of a leg's new set first held verified state at the tip, or Never.
// With TwoThirds, that is R.
func (r *Run) ReadyAt(leg *Leg, enough Share) time.Time {
	return firstOf(r.ReadySpans(leg, enough, r.AtTip))
}

// ClaimedReadyAt is as ReadyAt, but counts a node only once it also says that it is ready.
func (r *Run) ClaimedReadyAt(leg *Leg, enough Share) time.Time {
	return firstOf(r.ReadySpans(leg, enough, func(node string, t time.Time) bool {
		return r.AtTip(node, t) && r.StatusAt(node, t).Status.Stage == record.StageReady
	}))
}

func firstOf(spans []Span) time.Time {
	if len(spans) == 0 {
		return Never
	}
	return spans[0].From
}

// ReadySpans lists when enough of a leg's new set was ready, looking four times a second from the
// plan's approval to the end of the drain.
func (r *Run) ReadySpans(leg *Leg, enough Share, ready func(node string, t time.Time) bool) []Span {
	set := leg.NewSet()
	if set == nil {
		return nil
	}
	var moments []time.Time
	const maxMoments = 1 << 20 // three days; a wild date in a record must not exhaust memory
	for t := leg.Approved; t.Before(r.End()) && len(moments) < maxMoments; t = t.Add(time.Second / 4) {
		moments = append(moments, t)
	}
	return spansWhere(moments, func(t time.Time) bool {
		return enough(set.PowerOf(func(address verify.Address) bool {
			return slices.ContainsFunc(r.Main.NodesOf(address), func(node string) bool { return ready(node, t) })
		}), set.Total)
	})
}

// IsStock reports whether a node answered, and only as stock CometBFT does, which has no stages.
func (r *Run) IsStock(node string) bool {
	statuses := r.Statuses[node]
	return len(statuses) > 0 && !slices.ContainsFunc(statuses, func(e record.Entry) bool { return e.Status.Stage != "" })
}
