package report

import (
	"math"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// Payments is how the offered load fared, on whichever chain it was sent. Probes are no part of it.
type Payments struct {
	Offered    int              `json:"offered"`
	Saved      int              `json:"saved"`
	Refused    int              `json:"refused"`          // at least once
	Deferred   int              `json:"deferred"`         // told at least once to send again, by a node that was behind or cut off
	Unanswered int              `json:"unanswered"`       // at least once, no node could be reached or none answered
	Lost       int              `json:"lost"`             // never saved, though no stall held it
	Pending    int              `json:"pending"`          // never saved, because its chain stalled for good
	Failed     int              `json:"failed"`           // saved, with a result that says that it failed
	Resent     int              `json:"resent_after_yes"` // sent again, though a node had accepted it
	Fixed      Fixed            `json:"fixed"`            // which the other figures leave out
	Rate       Windows[float64] `json:"rate"`             // saved a second
	Wait       Windows[Wait]    `json:"wait_s"`           // of those that fell due in the window
	OwnWait    Windows[Wait]    `json:"own_wait_s"`       // of those among them that were sent on the chain that changes hands
	// SlowestFromSwitch is the longest wait from when the first switch window opens to the end of the load.
	SlowestFromSwitch *float64 `json:"slowest_from_switch_s"`
	// SlowestFixed is the longest wait of a fixed wallet's payment that was saved.
	SlowestFixed *float64 `json:"slowest_fixed_s"`
}

// Fixed is how the wallets fared that use one node, and never resend.
type Fixed struct {
	Sent            int `json:"sent"`
	Refused         int `json:"refused"` // with a non-zero code
	Errors          int `json:"errors"`  // got an RPC error, or no reply
	ErrorsButSaved  int `json:"errors_but_saved"`
	AcceptedButLost int `json:"accepted_but_lost"` // though no stall held it
}

func fixed(run *history.Run) (f Fixed) {
	for _, payment := range run.Fixed {
		sent, saved := run.Sendings(payment.Hashes[0]), run.Executed(payment)
		if sent.Count == 0 && !saved {
			continue // the run ended first
		}
		switch f.Sent++; {
		case sent.Yes != nil && !saved && !run.HeldByStall(payment.Chain, sent.Yes.At):
			f.AcceptedButLost++
		case sent.Yes != nil:
		case sent.Code != 0:
			f.Refused++
		case saved:
			f.ErrorsButSaved++
			fallthrough
		default:
			f.Errors++
		}
	}
	return f
}

// unsaved leaves out what a stall holds.
func (f Fixed) unsaved() int { return f.Refused + f.Errors - f.ErrorsButSaved + f.AcceptedButLost }

func slowestSaved(payments []*history.Payment) *float64 {
	var waits []time.Duration
	for _, payment := range payments {
		if payment.Height != 0 {
			waits = append(waits, payment.Saved.Sub(payment.Due))
		}
	}
	return quantile(waits, 1)
}

// Wait sums up how long payments waited.
type Wait struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
	Max float64 `json:"max"`
}

func payments(run *history.Run) Payments {
	p := Payments{Fixed: fixed(run), SlowestFixed: slowestSaved(run.Fixed)}
	stalled := run.Stalled()
	for _, payment := range run.Payments {
		if payment.Kind != record.Probe {
			p.count(payment, strandedAbroad(run, payment) || stalled && payment.Chain == run.Main)
			if run.ResentAfterYes(payment) {
				p.Resent++
			}
		}
	}
	timed, load := timedPayments(run)
	p.Wait = byWindow(run, func(w window) *Wait { return waitIn(w, timed, run.Last) })
	own := ownPayments(run, timed)
	p.OwnWait = byWindow(run, func(w window) *Wait { return waitIn(w, own, run.Last) })
	if handoffs := run.Handoffs(); len(handoffs) > 0 {
		if w := waitIn(window{{From: handoffs[0].Handoff.Seen.Add(-beforeL), To: history.Never}}, timed, run.Last); w != nil {
			p.SlowestFromSwitch = &w.Max
		}
	}
	p.Rate = byWindow(run, func(w window) *float64 { return rateIn(w, load, timed) })
	return p
}

// timedPayments are those whose waits count, and when load was offered.
func timedPayments(run *history.Run) (timed []*history.Payment, load history.Span) {
	load = history.Span{From: history.Never, To: history.Earliest(run.Marked(record.LoadEnded), run.End())}
	for _, payment := range run.Payments {
		if payment.Kind == record.Probe {
			continue
		}
		if load.From = history.Earliest(load.From, payment.Due); !strandedAbroad(run, payment) {
			timed = append(timed, payment)
		}
	}
	return timed, load
}

func ownPayments(run *history.Run, payments []*history.Payment) []*history.Payment {
	return slices.DeleteFunc(slices.Clone(payments), func(p *history.Payment) bool { return p.Chain != run.Main })
}

// A linked chain that a fault has stopped for good says nothing of how long the switch made anyone wait.
func strandedAbroad(run *history.Run, payment *history.Payment) bool {
	return payment.Height == 0 && payment.Chain != run.Main && !run.HasQuorum(payment.Chain, run.End())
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
	if payment.Deferred {
		p.Deferred++
	}
	if payment.Unanswered {
		p.Unanswered++
	}
	if payment.Code != 0 {
		p.Failed++
	}
}

// waitIn counts a payment that was never saved as waiting until the record ends. To leave it out
// would make a stall look quick.
func waitIn(w window, offered []*history.Payment, end time.Time) *Wait {
	var waits []time.Duration
	for _, payment := range offered {
		if w.holds(payment.Due) {
			waits = append(waits, history.Earliest(payment.Saved, end).Sub(payment.Due))
		}
	}
	if len(waits) == 0 {
		return nil
	}
	return &Wait{*quantile(waits, 0.5), *quantile(waits, 0.99), *quantile(waits, 1)}
}

func rateIn(w window, load history.Span, offered []*history.Payment) *float64 {
	length, saves := w.overlap(load), 0
	if length == 0 {
		return nil
	}
	for _, payment := range offered {
		if w.holds(payment.Saved) && load.Holds(payment.Saved) {
			saves++
		}
	}
	return new(math.Round(10*float64(saves)/length.Seconds()) / 10)
}
