package web

import (
	"math"
	"time"

	"example.org/changeover/internal/overview"
)

// Plots are a changeover over time. Times are in seconds since the Unix epoch.
type Plots struct {
	// Origin, if set, is the time from which the axis counts. Otherwise it shows the clock.
	Origin float64 `json:"origin"`
	// WaitNote says how the waits were measured.
	WaitNote string `json:"wait_note"`

	Slowest Series `json:"slowest"` // a payment's wait, in seconds
	Typical Series `json:"typical"`
	Gap     Series `json:"gap"`    // between blocks, in seconds
	Rate    Series `json:"rate"`   // transactions a second
	Synced  Series `json:"synced"` // in percent, as are the next two
	Ready   Series `json:"ready"`
	Signing Series `json:"signing"`

	Marks  []Mark `json:"marks"`
	Faults []Mark `json:"faults"`
}

// A Mark is a moment or, with an end, a span.
type Mark struct {
	Label string  `json:"label"`
	From  float64 `json:"from"`
	To    float64 `json:"to,omitempty"`
	Minor bool    `json:"minor,omitempty"` // only the largest plot shows it
}

// Approval marks a plan's.
func Approval(at time.Time) Mark { return Mark{Label: "plan approved", From: Seconds(at), Minor: true} }

// Handoff marks an L.
func Handoff(height int64, at time.Time) Mark {
	return Mark{Label: "handoff, block " + overview.Count(height), From: Seconds(at)}
}

// Seconds is a time as plots hold it.
func Seconds(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }

// A Series is values in order of time.
type Series struct {
	Times  []float64 `json:"t"`
	Values []float64 `json:"v"`
}

// mostPoints bounds a series, however long a changeover takes.
const mostPoints = 1200

// Add appends a value, unless it is out of order. A full series is thinned.
func (s *Series) Add(t time.Time, value float64) {
	at := Seconds(t)
	if n := len(s.Times); n > 0 && at <= s.Times[n-1] || math.IsNaN(value) || math.IsInf(value, 0) {
		return
	}
	if len(s.Times) == mostPoints {
		s.thin()
	}
	s.Times, s.Values = append(s.Times, at), append(s.Values, math.Round(value*1000)/1000)
}

// thin keeps the lowest and the highest value of each stretch of time, so that no spike or dip is ever lost.
func (s *Series) thin() {
	const stretches = mostPoints / 4
	first, length := s.Times[0], (s.Times[len(s.Times)-1]-s.Times[0])/stretches
	stretch := func(i int) int { return int((s.Times[i] - first) / length) }
	var thinned Series
	for from, to := 0, 0; from < len(s.Times); from = to {
		low, high := from, from
		for ; to < len(s.Times) && stretch(to) == stretch(from); to++ {
			if s.Values[to] < s.Values[low] {
				low = to
			} else if s.Values[to] > s.Values[high] {
				high = to
			}
		}
		for i := from; i < to; i++ {
			if i == low || i == high {
				thinned.Times, thinned.Values = append(thinned.Times, s.Times[i]), append(thinned.Values, s.Values[i])
			}
		}
	}
	*s = thinned
}
