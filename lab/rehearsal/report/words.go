package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"example.org/changeover/internal/overview"
	"example.org/changeover/lab/audit/record"
)

// The text and the page say the same things, in the words that this file gives them.

// A Fact is a line of the summary.
type Fact struct{ Label, Text string }

// A Table is a heading, and then rows.
type Table [][]string

// Headline says in one sentence how the run ended, and then names any fault that missed its handoff.
func (r *Report) Headline() string {
	if r.CutShort != nil {
		return r.CutShort.headline()
	}
	return r.ending() + r.missedInWords()
}

func (r *Report) ending() string {
	var story string
	switch {
	case r.Outcome == record.Switched && len(r.HandoffHeights) > 1:
		story = fmt.Sprintf("The chain changed hands %d times, at heights %s", len(r.HandoffHeights), overview.Some(strings.Fields(strings.Trim(fmt.Sprint(r.HandoffHeights), "[]")), 10))
	case r.Outcome == record.Switched:
		story = fmt.Sprintf("The chain changed hands at height %d", *r.HandoffHeight)
	case r.Outcome == record.Stalled && r.HandoffHeight != nil:
		story = fmt.Sprintf("The chain stalled, having handed over at height %d", *r.HandoffHeight)
	case r.Outcome == record.Stalled:
		story = "The chain stalled before any handoff"
	case r.HandoffHeight != nil:
		story = fmt.Sprintf("The set that took over at height %d carried on", *r.HandoffHeight)
	default:
		story = "The old set carried on"
	}
	switch {
	case r.Outcome != r.Expected:
		return fmt.Sprintf("%s. The scenario expected %q.", story, r.Expected)
	case !r.Audit.Passed:
		return story + ", but the audit failed."
	case len(r.Audit.Unchecked) > 0:
		return story + ", and every promise was kept as far as it could be checked."
	default:
		return story + ", and every promise was kept."
	}
}

// Facts sums up the figures.
func (r *Report) Facts() []Fact {
	p, gap, checked := r.Payments, r.BlockGap, r.Audit.Checked
	return slices.Concat(r.legsInWords(), []Fact{
		{"Payments", fmt.Sprintf("%s offered, %s committed, %s refused, %s lost", count(p.Offered), count(p.Saved), count(p.Refused), count(p.Lost)) +
			ifAny(p.Deferred, "told to send again") + ifAny(p.Unanswered, "sent again for want of an answer") +
			ifAny(p.Pending, "held by a stall") + ifAny(p.Failed, "failed in their block") + ifAny(p.Resent, "sent again after code 0") + p.Fixed.inWords()},
		{"Slowest", r.slowestInWords() + p.leftOutInWords()},
		{"Gateway", r.Gateway.inWords()},
		{"Blocks", fmt.Sprintf("every %s before and %s after; %s from L to L+1; %s at worst",
			span(gap.BeforeMedian), span(gap.AfterMedian), span(gap.Handoff), span(gap.Max)) + gap.attackInWords()},
		{"Links", r.linksInWords()},
		{"Packets", fmt.Sprintf("%s sent, %s received, %s refunded, %s pending", count(r.Packets.Sent), count(r.Packets.Received), count(r.Packets.Refunded), count(r.Packets.Pending)) +
			ifAny(r.Links.V2Packets, "over IBC v2") + ifAny(r.Packets.Rescued, "rescued by couriers") + ifAny(r.Packets.Redundant, "redundant messages") +
			ifAny(r.Packets.Rejected, "rejected on receipt") + ifAny(r.Packets.OrderedClosed, "ordered channels closed")},
		{"State", fmt.Sprintf("%s; a quorum ready after %s, all after %s", size(r.Sync.StateBytes), span(r.Sync.QuorumReady), span(r.Sync.AllReady))},
		{"Health", r.healthInWords()},
		{"Cost", fmt.Sprintf("%s cores and at most %s of memory a validator; %d processes", figure("%.2f", r.Cost.CoresMedian), size(r.Cost.RSSBytesMax), r.Size.Processes)},
		{"Audited", fmt.Sprintf("%s blocks (%s replayed), %s transactions, %s packets, %d clients",
			count(checked.Blocks), count(checked.Replayed), count(checked.Payments), count(checked.Packets), checked.Clients)},
	}, r.perPaymentInWords(), r.Cost.memoryInWords(), r.Overload.inWords(), r.stealInWords(), r.Contracts.inWords(), r.daemonInWords(), r.attacksInWords())
}

func (f Fixed) inWords() string {
	if f.Sent == 0 {
		return ""
	}
	return fmt.Sprintf(". Wallets that never resend: %s sent, %s refused, %s errors (%s committed all the same), %s accepted but lost",
		count(f.Sent), count(f.Refused), count(f.Errors), count(f.ErrorsButSaved), count(f.AcceptedButLost))
}

func (p Payments) leftOutInWords() string {
	if p.Fixed.Sent == 0 {
		return ""
	}
	return ". These waits leave out wallets that never resend: their slowest took " + span(p.SlowestFixed) + ifAny(p.Fixed.unsaved(), "were never committed")
}

func (g BlockGap) attackInWords() string {
	if g.UnderAttack == nil {
		return ""
	}
	return fmt.Sprintf("; every %s under attack, and %s before it", span(g.UnderAttack), span(g.BeforeAttack))
}

// legsInWords has a line for each handoff, if there is more than one.
func (r *Report) legsInWords() (facts []Fact) {
	if len(r.Legs) < 2 {
		return nil
	}
	for i, l := range r.Legs {
		text := fmt.Sprintf("to %s: a quorum ready after %s", l.Source, span(l.QuorumReady))
		if l.HandoffHeight != nil {
			text += fmt.Sprintf("; L = %d after %s, %s to L+1", *l.HandoffHeight, span(l.Took), span(l.Gap))
		}
		if l.Slowest != nil {
			text += "; the slowest payment " + span(l.Slowest)
		}
		facts = append(facts, Fact{fmt.Sprint("Handoff ", i+1), text})
	}
	return facts
}

// slowestInWords gives both figures, since a backlog that the switch began may peak after its window has closed.
func (r *Report) slowestInWords() string {
	across := r.Payments.Wait.Switch
	if across == nil {
		return "no payment was due across a switch"
	}
	return fmt.Sprintf("a payment waited %s from the switch on; %s in its window (30 s before L to 60 s after)", span(r.Payments.SlowestFromSwitch), span(&across.Max))
}

// recoveryInWords gives both figures where they differ, since the contract's leaves out links whose relayers slept.
func (l Links) recoveryInWords() string {
	all := "not every link carried a packet after L+1"
	if l.AllRecovered != nil {
		all = fmt.Sprintf("every link carried a packet within %s of L+1", span(l.AllRecovered))
	}
	if l.LastRecovered == nil || l.AllRecovered != nil && *l.AllRecovered == *l.LastRecovered {
		return all
	}
	return fmt.Sprintf("%s; those with a relayer awake did within %s", all, span(l.LastRecovered))
}

func (r *Report) linksInWords() string {
	text := fmt.Sprintf("%d of %d following", r.Links.Following, r.Links.Total)
	if r.Links.Total > 0 && r.BlockGap.Handoff != nil {
		text += "; " + r.Links.recoveryInWords()
	}
	if r.Links.MaxLagBlocks > 0 {
		text += fmt.Sprintf("; a relayer woke %s blocks behind", count(r.Links.MaxLagBlocks))
	}
	return text
}

// WaitTable has a heading, and a row for each window that had payments.
func (r *Report) WaitTable() Table {
	rate, wait, own := r.Payments.Rate, r.Payments.Wait, r.Payments.OwnWait
	rates := []*float64{rate.Before, rate.Sync, rate.Switch, rate.After}
	names := []string{"before the plan", "while syncing", "across the switch", "after it"}
	table := Table{{"A payment's wait", "median", "p99", "slowest", "on this chain", "committed/s"}}
	owns := []*Wait{own.Before, own.Sync, own.Switch, own.After}
	for i, w := range []*Wait{wait.Before, wait.Sync, wait.Switch, wait.After} {
		if w == nil {
			continue
		}
		var ownSlowest *float64
		if owns[i] != nil {
			ownSlowest = &owns[i].Max
		}
		table = append(table, []string{names[i], span(&w.P50), span(&w.P99), span(&w.Max), span(ownSlowest), figure("%.0f", rates[i])})
	}
	return table
}

// TimeTables say where the time went. Each has a row.
func (r *Report) TimeTables() []Table {
	return slices.DeleteFunc([]Table{r.Stages.table(), r.phaseTable(), r.Activity.table(), r.machineTable()}, func(t Table) bool { return len(t) < 2 })
}

// Timeline tells of each fault and outage, timed from the start of the load.
func (r *Report) Timeline() (facts []Fact) {
	for _, fault := range r.Faults {
		text := strings.TrimSpace(fault.Do+" "+fault.Who) + " at " + fault.At
		if fault.Handoff > 1 {
			text += fmt.Sprint(" of handoff ", fault.Handoff)
		}
		if len(fault.Nodes) > 0 {
			text += " (" + some(fault.Nodes) + ")"
		}
		facts = append(facts, Fact{period(fault.Began, fault.Ended), text})
	}
	for _, outage := range r.Outages {
		text := "no quorum; counted in every wait"
		if outage.Excused {
			text = "no quorum; excused by the audit"
		}
		facts = append(facts, Fact{period(outage.Began, outage.Ended), text})
	}
	return facts
}

func period(began, ended *float64) string {
	switch {
	case began == nil:
		return "never"
	case ended == nil:
		return fmt.Sprintf("from %.0f s", *began)
	default:
		return fmt.Sprintf("%.0f to %.0f s", *began, *ended)
	}
}

func ifAny(n int, what string) string {
	if n == 0 {
		return ""
	}
	return ", " + count(n) + " " + what
}

func count[N int | int64](n N) string { return overview.Count(n) }
func some(names []string) string      { return overview.Some(names, 6) }
func size(bytes int64) string         { return humanize.Bytes(uint64(bytes)) }
func percent(share float64) string    { return fmt.Sprintf("%.0f%%", 100*share) }
func span(seconds *float64) string    { return figure("%.2f s", seconds) }

func figure(format string, value *float64) string {
	if value == nil {
		return "–"
	}
	return fmt.Sprintf(format, *value)
}
