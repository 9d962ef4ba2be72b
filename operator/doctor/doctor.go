// Package doctor says what would go wrong with a changeover, and how to mend it.
//
// [Collect] reads the facts. The rules are pure functions of those, a file for each subject.
package doctor

import (
	"fmt"
	"io"
	"slices"

	"example.org/changeover/internal/overview"
)

// Verdict is what came of a check.
type Verdict string

// The verdicts.
const (
	Sound   Verdict = "ok"
	Skipped Verdict = "skipped" // it applies, but something that it needs was not given
	Warning Verdict = "warning" // it costs something, or may
	Problem Verdict = "problem" // the changeover, a link or the node will fail
)

// A Finding is something amiss, and what to do about it.
type Finding struct {
	Verdict Verdict `json:"verdict"`
	What    string  `json:"what"`
	Mend    string  `json:"mend"`
}

// A Check is a rule, and what it found.
type Check struct {
	ID       string    `json:"id"`
	Title    string    `json:"title"`
	Verdict  Verdict   `json:"verdict"` // the gravest of its findings'
	Findings []Finding `json:"findings"`
	Notes    []string  `json:"notes,omitempty"` // on what is sound
}

// A Diagnosis is every check that applied.
type Diagnosis []Check

type rule struct {
	id, title string
	applies   func(*Facts) bool
	check     func(*Facts, *findings)
}

func rules() []rule {
	return slices.Concat(chainRules, evmRules, sourceRules(), ownRules, governanceRules, linkRules, nodeRules)
}

func always(*Facts) bool { return true }

func problemIf(grave bool) Verdict {
	if grave {
		return Problem
	}
	return Warning
}

type findings []Finding

// add takes what is amiss as a format and its arguments. The remedy follows, in a call to mend.
func (f *findings) add(verdict Verdict, format string, args ...any) *Finding {
	*f = append(*f, Finding{Verdict: verdict, What: overview.Plain(fmt.Sprintf(format, args...))})
	return &(*f)[len(*f)-1]
}

// note says something of what is sound. It needs no remedy.
func (f *findings) note(format string, args ...any) { f.add(Sound, format, args...) }

func (f *Finding) mend(format string, args ...any) {
	f.Mend = overview.Plain(fmt.Sprintf(format, args...))
}

// Examine applies the rules.
func Examine(facts *Facts) Diagnosis {
	var diagnosis Diagnosis
	for _, rule := range rules() {
		if !rule.applies(facts) {
			continue
		}
		found := findings{}
		rule.check(facts, &found)
		check := Check{ID: rule.id, Title: rule.title, Verdict: Sound, Findings: []Finding{}}
		for _, finding := range found {
			if finding.Verdict == Sound {
				check.Notes = append(check.Notes, finding.What)
			} else {
				check.Findings = append(check.Findings, finding)
			}
		}
		for _, verdict := range []Verdict{Skipped, Warning, Problem} {
			if slices.ContainsFunc(found, func(f Finding) bool { return f.Verdict == verdict }) {
				check.Verdict = verdict
			}
		}
		diagnosis = append(diagnosis, check)
	}
	return diagnosis
}

// Count is the number of checks with a verdict.
func (d Diagnosis) Count(verdict Verdict) (n int) {
	for _, check := range d {
		if check.Verdict == verdict {
			n++
		}
	}
	return n
}

// Print writes the diagnosis for a terminal.
func (d Diagnosis) Print(w io.Writer) {
	signs := map[Verdict]string{Sound: "✓", Skipped: "-", Warning: "!", Problem: "✗"}
	for _, check := range d {
		fmt.Fprintf(w, "%s %s\n", signs[check.Verdict], check.Title)
		for _, finding := range check.Findings {
			fmt.Fprintf(w, "    %s\n    → %s\n", finding.What, finding.Mend)
		}
		for _, note := range check.Notes {
			fmt.Fprintf(w, "    %s\n", note)
		}
	}
	fmt.Fprintf(w, "\n%d checks: %d sound, %d with problems, %d with warnings, %d skipped.\n",
		len(d), d.Count(Sound), d.Count(Problem), d.Count(Warning), d.Count(Skipped))
}

// named lists the largest few validators, each with its share.
func named(set overview.Set, validators []overview.Validator) string {
	var names []string
	for _, v := range validators {
		names = append(names, fmt.Sprintf("%s (%s)", v.Name, overview.Percent(set.Share(v.Power))))
	}
	return overview.Some(names, listed)
}

// listed is how many names a finding gives.
const listed = 6
