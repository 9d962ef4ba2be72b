package report

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
)

// The switch window's reach on either side of L.
const (
	beforeL = 30 * time.Second
	afterL  = 60 * time.Second
)

// Windows holds a figure for each part of the run. If L comes within 30 s of the plan, the end of
// Before is in Switch as well.
type Windows[T any] struct {
	Before *T `json:"before"`
	Sync   *T `json:"sync"`
	Switch *T `json:"switch"`
	After  *T `json:"after"`
}

// A window has a span for each leg of the route, in order and with no overlap.
type window []history.Span

func (w window) with(from, to time.Time) window {
	if len(w) > 0 {
		from = history.Latest(from, w[len(w)-1].To)
	}
	if !from.Before(to) {
		return w
	}
	return append(w, history.Span{From: from, To: to})
}

func (w window) holds(t time.Time) bool {
	return slices.ContainsFunc(w, func(span history.Span) bool { return span.Holds(t) })
}

func (w window) overlap(other history.Span) (length time.Duration) {
	for _, span := range w {
		length += span.Overlap(other)
	}
	return length
}

func byWindow[T any](run *history.Run, figure func(window) *T) Windows[T] {
	approved := func(leg int) time.Time {
		if leg == len(run.Legs) {
			return history.Never
		}
		return run.Legs[leg].Approved
	}
	var syncing, switching, after window
	for i, leg := range run.Legs {
		if leg.Handoff == nil {
			syncing = syncing.with(leg.Approved, history.Never)
			break
		}
		from, to := leg.Handoff.Seen.Add(-beforeL), leg.Handoff.Seen.Add(afterL)
		syncing, switching, after = syncing.with(leg.Approved, from), switching.with(from, to), after.with(to, approved(i+1))
	}
	return Windows[T]{figure(window{{To: approved(0)}}), figure(syncing), figure(switching), figure(after)}
}
