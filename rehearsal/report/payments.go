package report

import (
	"math"
	"slices"
	"time"

	"changeover/audit/history"
	"changeover/audit/record"
)

// The switch window's reach on either side of L.
const (
	beforeL = 30 * time.Second
	afterL  = 60 * time.Second
)

// Windows holds a figure for each part of the run.
type Windows[T any] struct {
	Before *T `json:"before"`
	Sync   *T `json:"sync"`
	Switch *T `json:"switch"`
	After  *T `json:"after"`
}

type window int

const (
	before window = iota
	syncing
	switching
	after
	windows
)

// Payments is how the offered load fared, on whichever chain it was sent. Probes are no part of it.
type Payments struct {
	Offered int              `json:"offered"`
	Saved   int              `json:"saved"`
	Refused int              `json:"refused"` // at least once
	Lost    int              `json:"lost"`    // never saved, though no stall held it
	Pending int              `json:"pending"` // never saved, because the chain stalled for good
	Failed  int              `json:"failed"`  // saved, with a result that says that it failed
	Rate    Windows[float64] `json:"rate"`    // saved a second
	Wait    Windows[Wait]    `json:"wait_s"`  // of those that fell due in the window, and were saved
}

// Wait sums up how long payments waited.
type Wait struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

// windowAt places a moment. Where the switch window reaches back before the plan, the plan wins:
// "before" is the baseline, and nothing has been asked of the chain yet.
func windowAt(run *history.Run, t time.Time) window {
	w := before
	for _, leg := range run.Legs {
		switch {
		case t.Before(leg.Approved):
		case leg.Handoff == nil || t.Before(leg.Handoff.Seen.Add(-beforeL)):
			w = syncing
		case t.Before(leg.Handoff.Seen.Add(afterL)):
			return switching
		default:
			w = after
		}
	}
	return w
}

// windowLengths measures how much of the load's time each window has.
func windowLengths(run *history.Run, load history.Span) (lengths [windows]time.Duration) {
	edges := []time.Time{load.From, load.To}
	for _, leg := range run.Legs {
		edges = append(edges, leg.Approved)
		if leg.Handoff != nil {
			edges = append(edges, leg.Handoff.Seen.Add(-beforeL), leg.Handoff.Seen.Add(afterL))
		}
	}
	slices.SortFunc(edges, time.Time.Compare)
	for i := range len(edges) - 1 {
		lengths[windowAt(run, edges[i])] += load.Overlap(history.Span{From: edges[i], To: edges[i+1]})
	}
	return lengths
}

func payments(run *history.Run) Payments {
	var p Payments
	var waits [windows][]time.Duration
	var saves [windows]int
	load := history.Span{From: history.Never, To: history.Earliest(run.Marked(record.LoadEnded), run.End())}
	stalled := run.Stalled()
	for _, payment := range run.Payments {
		if payment.Kind == record.Probe {
			continue
		}
		p.count(payment, stalled && payment.Chain == run.Main)
		load.From = history.Earliest(load.From, payment.Due)
		if payment.Height != 0 {
			w := windowAt(run, payment.Due)
			waits[w] = append(waits[w], payment.Saved.Sub(payment.Due))
		}
		if load.Holds(payment.Saved) {
			saves[windowAt(run, payment.Saved)]++
		}
	}
	lengths := windowLengths(run, load)
	p.Wait = byWindow(func(w window) *Wait { return sumUp(waits[w]) })
	p.Rate = byWindow(func(w window) *float64 {
		if lengths[w] == 0 {
			return nil
		}
		return new(math.Round(10*float64(saves[w])/lengths[w].Seconds()) / 10)
	})
	return p
}

func (p *Payments) count(payment *history.Payment, stalled bool) {
	p.Offered++
	switch {
	case payment.Height != 0:
		p.Saved++
	case stalled:
		p.Pending++
	default:
		p.Lost++
	}
	if payment.Refused {
		p.Refused++
	}
	if payment.Code != 0 {
		p.Failed++
	}
}

func byWindow[T any](figure func(window) *T) Windows[T] {
	return Windows[T]{figure(before), figure(syncing), figure(switching), figure(after)}
}

func sumUp(waits []time.Duration) *Wait {
	if len(waits) == 0 {
		return nil
	}
	return &Wait{*quantile(waits, 0.5), *quantile(waits, 0.99), *quantile(waits, 1)}
}

// quantile returns, in seconds, the least duration that a share q of them do not exceed. It sorts them.
func quantile(durations []time.Duration, q float64) *float64 {
	if len(durations) == 0 {
		return nil
	}
	slices.Sort(durations)
	return seconds(durations[int(math.Ceil(q*float64(len(durations))))-1])
}

func seconds(d time.Duration) *float64 { return new(float64(d.Milliseconds()) / 1000) }

// between returns the seconds from one moment to another, or nil if either never came.
func between(from, to time.Time) *float64 {
	if from.IsZero() || to.IsZero() || !from.Before(history.Never) || !to.Before(history.Never) {
		return nil
	}
	return seconds(to.Sub(from))
}
