package txindex

import "math"

// Span is a range of heights, both ends included.
type Span struct{ First, Last int64 }

// Unbounded ends the span of a query that sets no upper bound.
const Unbounded = math.MaxInt64 - 1

// Has reports whether a height is in the span.
func (s Span) Has(height int64) bool { return s.First <= height && height <= s.Last }

func (s Span) isEmpty() bool { return s.First > s.Last }

func (s Span) with(other Span) Span { return Span{min(s.First, other.First), max(s.Last, other.Last)} }

func (s Span) within(other Span) Span {
	return Span{max(s.First, other.First), min(s.Last, other.Last)}
}
