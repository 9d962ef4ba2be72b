package report

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// calmSpan is how long before an overload the usual waits are taken, and how long they must be back for.
const calmSpan = 8 * time.Second

// Overload is how the chain fared while a crowd offered more than its capacity.
type Overload struct {
	Capacity float64 `json:"capacity"` // these three are transactions a second
	Offered  float64 `json:"offered"`  // and really sent
	Goodput  float64 `json:"goodput"`
	Share    float64 `json:"goodput_share"` // of the capacity
	Refused  int     `json:"refused"`
	Unsent   int     `json:"unsent"` // for which the client had no wallet or connection
	// Admitted is from the offer that a node took to its block, and Refusal from when an offer fell due to its answer.
	Admitted *Wait `json:"admitted_wait_s"`
	Refusal  *Wait `json:"refusal_wait_s"`
	// Resent is the wait of the payments that were sent more than once, from when they first fell due.
	Resent *Wait `json:"resent_wait_s"`
	// Normal is from its end until payments are neither refused nor much slower than before it.
	Normal        *float64 `json:"normal_after_s"`
	HandoffDuring bool     `json:"handoff_during"`
	// BySecond has, for each five seconds, what was committed a second, and the slowest wait of what was admitted.
	BySecond [][2]float64 `json:"by_five_seconds"`
}

func overload(run *history.Run) *Overload {
	counts := run.Overload
	if counts == nil {
		return nil
	}
	during := history.Span{From: counts.From, To: counts.To}
	timed, _ := timedPayments(run)
	own := ownPayments(run, timed)
	var admitted, resent, usual []*history.Payment
	for _, p := range own {
		sent := run.Sendings(p.Hashes[0])
		if sent.Count > 1 {
			resent = append(resent, p)
		}
		if !p.Refused || sent.Last.IsZero() {
			admitted = append(admitted, p)
		} else if yes := run.Yes(p); yes != nil && sent.Last.Before(yes.At) {
			admitted = append(admitted, &history.Payment{Due: sent.Last, Saved: p.Saved})
		}
		if !during.Holds(p.Due) {
			usual = append(usual, p)
		}
	}
	o := &Overload{
		Capacity: math.Round(counts.Capacity), Unsent: counts.Unsent, Goodput: *rateIn(window{during}, during, own),
		Offered:  math.Round(float64(counts.Offered-counts.Unsent) / during.Length().Seconds()),
		Admitted: waitIn(window{during}, admitted, run.Last), Resent: waitIn(window{during}, resent, run.Last),
		Normal:        normalAfter(during, usual, run.Last),
		HandoffDuring: slices.ContainsFunc(run.Handoffs(), func(leg *history.Leg) bool { return during.Holds(leg.Handoff.Seen) }),
	}
	o.Share = rounded(o.Goodput / counts.Capacity)
	o.Refused, o.Refusal = refusals(counts)
	for from := during.From; during.To.Sub(from) > time.Second; from = from.Add(5 * time.Second) {
		part := window{{From: from, To: from.Add(5 * time.Second)}}
		figures := [2]float64{math.Round(*rateIn(part, during, own))}
		if w := waitIn(part, admitted, run.Last); w != nil {
			figures[1] = w.Max
		}
		o.BySecond = append(o.BySecond, figures)
	}
	return o
}

func refusals(counts *record.Overload) (all int, _ *Wait) {
	for _, count := range counts.Refusals {
		all += count
	}
	if all == 0 {
		return 0, nil
	}
	upTo := func(share float64) float64 {
		left := int(math.Ceil(share * float64(all)))
		return float64(1+slices.IndexFunc(counts.Refusals, func(count int) bool { left -= count; return left <= 0 })) / 1000
	}
	return all, &Wait{upTo(0.5), upTo(0.99), upTo(1)}
}

// normalAfter returns nil if the load ended first. A wait is normal up to half as much again as the slowest just before the overload.
func normalAfter(overload history.Span, payments []*history.Payment, end time.Time) *float64 {
	before := waitIn(window{{From: overload.From.Add(-calmSpan), To: overload.From.Add(-calmSpan / 4)}}, payments, end)
	if before == nil {
		return nil
	}
	since := overload.To
	for _, p := range payments {
		switch {
		case p.Due.Before(since):
		case p.Due.Sub(since) >= calmSpan:
			return between(overload.To, since)
		case p.Refused || p.Deferred || p.Saved.Sub(p.Due).Seconds() > 1.5*before.Max:
			since = p.Due
		}
	}
	return nil
}

func (o *Overload) inWords() []Fact {
	if o == nil {
		return nil
	}
	waits := func(w *Wait) string {
		if w == nil {
			return "none"
		}
		return fmt.Sprintf("median %.2f s, 99%% %.2f s, slowest %.2f s", w.P50, w.P99, w.Max)
	}
	handoff := "no handoff during it"
	if o.HandoffDuring {
		handoff = "across the handoff"
	}
	return []Fact{
		{"Overload", fmt.Sprintf("%.0f a second offered, %.1f times the capacity of %.0f, %s; %.0f committed (%s); normal again after %s",
			o.Offered, o.Offered/o.Capacity, o.Capacity, handoff, o.Goodput, percent(o.Share), span(o.Normal)) + ifAny(o.Unsent, "could not be sent")},
		{"Admitted", waits(o.Admitted) + ". Sent again: " + waits(o.Resent)},
		{"Refusals", count(o.Refused) + ": " + waits(o.Refusal)},
	}
}
