package overview

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"example.org/changeover/handoff"
)

// Print writes the picture for a terminal. Each list is cut at most lines, but for that of the silent.
func (p *Picture) Print(w io.Writer, most int) {
	fmt.Fprintf(w, "%s at height %s: %s\n%s\n\n", Plain(p.Chain), Count(p.Height), p.Phase, Plain(p.Headline()))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	p.printSummary(table)
	table.Flush()

	absent := func(title string, set Set, standing Standing, most int) {
		section(w, title, set.Those(standing), most, func(v Validator) []string {
			return []string{v.Name, Percent(set.Share(v.Power)), v.Address}
		})
	}
	absent("Not ready", p.New, Missing, most)
	absent("Silent", p.Signing(), Silent, math.MaxInt)
	absent("Shed", p.Signing(), Shed, most)
	section(w, "Resigning", slices.DeleteFunc(slices.Clone(p.Signing().Validators), func(v Validator) bool { return v.Resignation == "" }), most, func(v Validator) []string {
		return []string{v.Name, v.Resignation}
	})
	if p.Overlap != nil && p.Phase != handoff.Committed {
		absent("Silent in the overlap", p.Overlap.Old, Silent, most)
	}
	if p.Held != nil {
		absent("Holding the update up", p.Held.Set, Missing, most)
	}
	for _, followed := range p.Followed {
		section(w, "Opted in on "+followed.Chain+", with no seat", followed.Unseated(), most, func(o OptIn) []string {
			return []string{o.Name, Percent(followed.Share(o.Power)), string(o.State), o.Operator}
		})
	}
	section(w, "Nodes", troubleFirst(p.Nodes, func(n Node) bool { return n.Stage == NodeReady }), most, Node.row)
	section(w, "Links", troubleFirst(p.Links, func(l Link) bool { return l.State == Following }), most, p.linkRow)
	section(w, "Could not be read", p.Unread, most, func(what string) []string { return []string{what} })
}

func (p *Picture) printSummary(w io.Writer) {
	line := func(label, format string, args ...any) {
		fmt.Fprintf(w, "  %s\t%s\n", label, Plain(fmt.Sprintf(format, args...)))
	}
	if p.Alarm != "" {
		line("ALARM", "%s", p.Alarm)
	}
	if plan := p.Plan; plan != nil {
		line("Plan", "%d, approved %s ago; source: %s", plan.ID, Span(max(0, p.Taken.Sub(plan.Approved))), plan.Terms())
	}
	if !p.Settles.IsZero() {
		line("Settles", "in %s, on %s; the unbonding period cannot be shortened until then", Span(max(0, p.Settles.Sub(p.BlockTime))), p.Settles.UTC().Format("2 Jan 2006 at 15:04 UTC"))
	}
	for _, followed := range p.Followed {
		line("Following", "%s: %s", followed.Chain, followed.Words(p.BlockTime))
	}
	if gate := p.Gate; gate != nil {
		state := "closed"
		if gate.Open {
			state = "open"
		}
		line("Gate", "%s: %s", state, gate.Reason)
		if set := p.New; set.Total > 0 {
			line("New set", "%s: %d of %d ready, with power %s of %s; the gate needs %s, and opens at once on %s",
				bar(set.Share(set.Present)), len(set.Those(Ready)), len(set.Validators), Count(set.Present), Count(set.Total), Count(set.Quorum), Count(gate.Margin))
		}
	}
	if set := p.Signing(); set.Total > 0 && p.Phase != handoff.Committed {
		label := "Old set"
		if p.Phase.Swapped() {
			label = "New set"
		}
		line(label, "%s", p.signingWords())
	}
	if p.Overlap != nil && p.Phase != handoff.Committed {
		line("Overlap", "%s", p.overlapWords())
		line("Crossed", "%s", p.crossingWords())
	}
	if held := p.Held; held != nil {
		line("Held", "an update of which %s is ready; it waits until over two-thirds is", held.Ready())
	}
	if g := p.Governance; g != nil {
		line("Governance", "%s", g.Words())
		for _, risk := range g.Warnings {
			line("WARNING", "%s", risk)
		}
		if len(g.Warnings) > 0 {
			line("", "%s", g.Remedy(p.InPower))
		}
	}
}

// signingWords goes by committed blocks, of which a stall has none.
func (p *Picture) signingWords() string {
	set := p.Signing()
	signing := set.Those(Signing)
	if p.ByVotes {
		return fmt.Sprintf("%s: the node has votes on the next block from %d of %d", bar(set.Share(set.Present)), len(signing), len(set.Validators))
	} else if p.Stalled() > 0 {
		return "no block tells who is signing now: see a node's /consensus_state"
	}
	words := fmt.Sprintf("%s: %d of %d signing", bar(set.Share(set.Present)), len(signing), len(set.Validators))
	switch count := set.Expendable(); {
	case count > 0:
		words += fmt.Sprintf("; the chain goes on without any %d of them", count)
	case len(signing) > 0:
		words += "; the chain stalls without " + signing[0].Name
	}
	return words
}

func (n Node) row() []string {
	switch {
	case n.Stage == Unanswered:
		return []string{n.Name, n.Stage, ""}
	case n.Stage == Joining:
		return []string{n.Name, n.Stage, bar(n.Synced())}
	case n.MayLeave:
		return []string{n.Name, n.Stage, "may leave"}
	}
	return []string{n.Name, n.Stage, "at height " + Count(n.Height)}
}

func (p *Picture) linkRow(l Link) []string {
	detail := l.Detail
	if l.State == Following {
		detail = fmt.Sprintf("their client, %s, is at %s and good for %s", l.Theirs.ID, Count(l.Theirs.Height), Span(l.Theirs.Expires.Sub(p.Taken)))
	}
	return []string{l.Chain, l.Route(), string(l.State), detail}
}

func troubleFirst[T any](items []T, well func(T) bool) []T {
	ill := slices.DeleteFunc(slices.Clone(items), well)
	return append(ill, slices.DeleteFunc(slices.Clone(items), func(item T) bool { return !well(item) })...)
}

func section[T any](w io.Writer, title string, items []T, most int, row func(T) []string) {
	if len(items) == 0 {
		return
	}
	fmt.Fprintf(w, "\n%s (%d)\n", title, len(items))
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, item := range items[:min(most, len(items))] {
		cells := row(item)
		for i := range cells {
			cells[i] = Plain(cells[i])
		}
		fmt.Fprintln(table, "  "+strings.Join(cells, "\t"))
	}
	table.Flush()
	if len(items) > most {
		fmt.Fprintf(w, "  and %d more; --all lists them\n", len(items)-most)
	}
}

func bar(share float64) string {
	const width = 20
	full := min(width, max(0, int(share*width)))
	return strings.Repeat("█", full) + strings.Repeat("░", width-full) + " " + Percent(share)
}
