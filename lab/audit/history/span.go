package history

import (
	"slices"
	"time"
)

// Never is later than anything in a record, yet near enough for differences not to overflow.
var Never = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// A Span is the time from From up to, but not including, To.
type Span struct{ From, To time.Time }

// Length is how long the span lasts.
func (s Span) Length() time.Duration { return s.To.Sub(s.From) }

// Holds reports whether t is in the span.
func (s Span) Holds(t time.Time) bool { return !t.Before(s.From) && t.Before(s.To) }

// Overlap is how much time two spans share.
func (s Span) Overlap(other Span) time.Duration {
	return max(0, Earliest(s.To, other.To).Sub(Latest(s.From, other.From)))
}

// Earliest returns the earlier of two times.
func Earliest(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Latest returns the later of two times.
func Latest(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// spansWhere returns the longest spans over which holds is true, given all the moments at which its
// answer can change. Nothing holds before the first of them.
func spansWhere(moments []time.Time, holds func(time.Time) bool) []Span {
	moments = slices.SortedFunc(slices.Values(moments), time.Time.Compare)
	var spans []Span
	open := false
	for _, t := range slices.CompactFunc(moments, time.Time.Equal) {
		if !t.Before(Never) || holds(t) == open {
			continue
		}
		if open = !open; open {
			spans = append(spans, Span{t, Never})
		} else {
			spans[len(spans)-1].To = t
		}
	}
	return spans
}
