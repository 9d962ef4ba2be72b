package report

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"

	"example.org/changeover/lab/audit"
)

// evidenceShown is how much the text gives for a check. report.json has more.
const evidenceShown = 3

// Print writes the verdict for a person to read. It ends on the line that matters most.
func (r *Report) Print(w io.Writer) {
	fmt.Fprintln(w)
	for _, row := range r.WaitTable() {
		fmt.Fprintf(w, "  %-18s %9s %9s %9s %9s\n", row[0], row[1], row[2], row[3], row[4])
	}
	printFacts(w, r.Facts(), 9)
	printFacts(w, r.Timeline(), 13)
	fmt.Fprintln(w)
	for _, group := range r.Verdict.Groups {
		printGroup(w, group)
	}
	if r.CutShort != nil {
		fmt.Fprintf(w, "  %s\n", unjudged)
	}
	printPanics(w, r.Panics)
	word := "FAILED"
	if r.OK() {
		word = "PASSED"
	}
	fmt.Fprintf(w, "\n%s %s: %s\n", word, r.Name, r.Headline())
}

// printPanics warns, and fails nothing: a fault that corrupts a stock node's disk is bound to cause one.
func printPanics(w io.Writer, panics Panics) {
	if panics.Count > 0 {
		fmt.Fprintf(w, "  ! %s\n", panics.inWords())
	}
	for _, process := range panics.Processes[:min(evidenceShown, len(panics.Processes))] {
		for _, line := range process.First[:min(1, len(process.First))] {
			fmt.Fprintf(w, "      %s: %s\n", process.Name, line)
		}
	}
}

func printFacts(w io.Writer, facts []Fact, labelWidth int) {
	if len(facts) > 0 {
		fmt.Fprintln(w)
	}
	for _, fact := range facts {
		fmt.Fprintf(w, "  %-*s %s\n", labelWidth, fact.Label, fact.Text)
	}
}

func printGroup(w io.Writer, group audit.Group) {
	failed := group.Failed()
	if len(failed) == 0 {
		fmt.Fprintf(w, "  ✓ %s (%s)\n", group.Title, english.Plural(group.Made(), "check", ""))
		return
	}
	fmt.Fprintf(w, "  ✗ %s\n", group.Title)
	for _, check := range failed {
		fmt.Fprintf(w, "      %s %s\n", check.ID, check.Title)
		shown := min(evidenceShown, len(check.Evidence))
		for _, evidence := range check.Evidence[:shown] {
			fmt.Fprintf(w, "          %s\n", evidence)
		}
		if more := check.Failures - shown; more > 0 {
			fmt.Fprintf(w, "          and %s more\n", count(more))
		}
	}
}
