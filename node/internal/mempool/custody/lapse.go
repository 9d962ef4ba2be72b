package custody

import "time"

const (
	// A transaction that was valid, and that the application now refuses, may be valid again after a top-up. It is given up only
	// after so long, and so many blocks. Otherwise anyone could fill the log for good, by emptying an account ahead of its transactions.
	lapseTime, lapseBlocks = time.Hour, 100
	// LongestRest is the most time between two offers of what is refused. What nobody relies on goes after as long.
	LongestRest = 8 * time.Second
	// uncheckedRest is the same for what may be a stranger's junk.
	uncheckedRest = time.Minute
	// keptFor is as long as a client waits for its block.
	keptFor = time.Minute
	// What is owed and valid is overdue after so long, and so many blocks. That is more than a full pool makes its clients wait.
	overdueTime, overdueBlocks = 15 * time.Second, 5
)

// refusals is zero unless every offer since a height has been refused.
type refusals struct {
	cause  error
	height int64
	lasted time.Duration
	last   time.Time
}

// Refusal returns for how long the backend has refused an entry, and why, or nil if it does not.
func (e *Entry) Refusal() (lasted time.Duration, cause error) {
	return e.refusals.lasted, e.refusals.cause
}

// Rests reports whether it is too soon to offer an entry again.
func (e *Entry) Rests(now time.Time) bool {
	rest := min(e.refusals.lasted/4, LongestRest)
	if e.stage.lodged() {
		rest = min(e.refusals.lasted, uncheckedRest)
	}
	return e.refusals.cause != nil && now.Sub(e.refusals.last) < rest
}

// Deferred is told that the backend could not judge an entry, for want of room or of a state. That counts towards nothing.
func (e *Entry) Deferred() { e.refusals = refusals{} }

// Overdue reports whether blocks have long passed over an entry that is [Owed] and valid. Gossip may not be getting it to a proposer.
func (e *Entry) Overdue() bool { return e.overdue && e.refusals.cause == nil }

// Admitted is told that the backend holds an entry. One that is only [Kept], and that blocks pass over, is left to the backend.
func (b *Book) Admitted(e *Entry, now Moment) {
	e.refusals = refusals{}
	switch {
	case e.stage == Unchecked:
		b.raise(e.Tx, e.Key, Held, strangersShare, now)
	case e.stage == Kept && now.Time.Sub(e.Since.Time) > keptFor && now.Height-e.Since.Height > lapseBlocks:
		b.move(e, Dropped)
	case e.stage == Owed && now.Time.Sub(e.Since.Time) >= overdueTime && now.Height-e.Since.Height >= overdueBlocks:
		e.overdue = true
	}
}

// Refused is told that the backend will not have an entry. It reports whether a promise has lapsed by that.
func (b *Book) Refused(e *Entry, cause error, now Moment) (lapsed bool) {
	r := &e.refusals
	if r.cause == nil {
		r.height, r.last = now.Height, now.Time
	}
	r.lasted += min(now.Time.Sub(r.last), 2*uncheckedRest) // a node that was paused, or behind, has not been offering it
	r.cause, r.last = cause, now.Time
	if r.lasted > lapseTime && now.Height-r.height > lapseBlocks || (e.stage == Kept || e.stage == Asked) && r.lasted > LongestRest {
		lapsed = e.stage.Promised()
		b.move(e, Dropped)
	}
	return lapsed
}
