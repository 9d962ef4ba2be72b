package report

import (
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/dustin/go-humanize/english"

	"example.org/changeover/lab/audit"
)

// evidenceShown is how much the text gives for a check. report.json has more.
const evidenceShown = 3

// Print writes the verdict for a person to read. It ends on the line that matters most.
func (r *Report) Print(w io.Writer) {
	for _, table := range []Table{r.WaitTable(), r.Stages.table(), r.phaseTable(), r.Activity.table()} {
		printTable(w, table)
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

// printTable aligns the first column to the left, and the figures to the right.
func printTable(w io.Writer, table Table) {
	if len(table) < 2 {
		return
	}
	widths := make([]int, len(table[0]))
	for _, row := range table {
		for i, cell := range row {
			widths[i] = max(widths[i], utf8.RuneCountInString(cell))
		}
	}
	fmt.Fprintln(w)
	for _, row := range table {
		fmt.Fprintf(w, "  %-*s", widths[0], row[0])
		for i, cell := range row[1:] {
			fmt.Fprintf(w, "   %*s", widths[1+i], cell)
		}
		fmt.Fprintln(w)
	}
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
