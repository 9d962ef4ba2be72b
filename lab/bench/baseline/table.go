package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.org/changeover/lab/rehearsal/report"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A result is the part of a report that every version writes, and the notes of a stock run.
type result struct {
	Outcome  string
	Audit    report.Audit
	Payments report.Payments
	BlockGap report.BlockGap `json:"block_gap_s"`
	Links    report.Links
	Sync     report.Sync
	Machines []report.Machine // the first version has none
	notes    notes
}

var columns = []struct {
	title string
	of    func(result) string
}{
	{"Slowest payment, s", func(r result) string { w := r.Payments.Wait; return slowest(w.Before, w.Sync, w.Switch, w.After) }},
	{"Slowest before the plan, s", func(r result) string { return slowest(r.Payments.Wait.Before) }},
	{"Usual block, s", func(r result) string { return seconds(r.BlockGap.BeforeMedian) }},
	{"Longest block, s", func(r result) string { return seconds(r.BlockGap.Max) }},
	{"Refused", func(r result) string { return fmt.Sprint(r.Payments.Refused) }},
	{"Lost", func(r result) string { return fmt.Sprint(r.Payments.Lost) }},
	{"Links broken", func(r result) string { return fmt.Sprint(r.Links.Total - r.Links.Following) }},
	{"Ready, s", func(r result) string { return seconds(r.notes.QuorumReady) }},
	{"Steps (urgent)", func(r result) string {
		urgent := total(r.notes.Steps.Urgent)
		return fmt.Sprintf("%d (%d)", total(r.notes.Steps.Ahead)+urgent, urgent)
	}},
	{"Checks failed", failedChecks},
	{"Steal", steal},
}

// printTable has a row for each contender. A cell has every round's figure in turn, or one if they all agree.
func printTable(w io.Writer, s scenario.Scenario, dir string) error {
	contenders, err := filepath.Glob(filepath.Join(dir, "*", "1"))
	if err != nil {
		return err
	}
	header := []string{""}
	for _, column := range columns {
		header = append(header, column.title)
	}
	fmt.Fprintf(w, "| %s |\n|%s\n", strings.Join(header, " | "), strings.Repeat("---|", len(header)))
	for _, first := range contenders {
		results, err := readResults(s, filepath.Dir(first))
		if err != nil {
			return err
		}
		row := []string{filepath.Base(filepath.Dir(first))}
		for _, column := range columns {
			var figures []string
			for _, r := range results {
				figures = append(figures, column.of(r))
			}
			if same := slices.Compact(slices.Clone(figures)); len(same) == 1 {
				figures = same
			}
			row = append(row, strings.Join(figures, " / "))
		}
		fmt.Fprintf(w, "| %s |\n", strings.Join(row, " | "))
	}
	return nil
}

func readResults(s scenario.Scenario, contender string) (results []result, err error) {
	rounds, err := filepath.Glob(filepath.Join(contender, "*", "report.json"))
	if err != nil {
		return nil, err
	}
	for _, path := range rounds {
		var r result
		if err := readJSON(path, &r); err != nil {
			return nil, err
		}
		switch err := readJSON(filepath.Join(filepath.Dir(path), notesFile), &r.notes); {
		case errors.Is(err, fs.ErrNotExist): // one of ours
			r.notes = notes{Steps: new(tally), QuorumReady: r.Sync.QuorumReady}
			r.notes.Steps.addCommonSteps(s)
		case err != nil:
			return nil, err
		}
		results = append(results, r)
	}
	return results, nil
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func slowest(windows ...*report.Wait) string {
	var most *float64
	for _, w := range windows {
		if w != nil && (most == nil || w.Max > *most) {
			most = &w.Max
		}
	}
	return seconds(most)
}

func seconds(s *float64) string {
	if s == nil {
		return "none"
	}
	return fmt.Sprintf("%.1f", *s)
}

func steal(r result) string {
	if len(r.Machines) == 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.0f%%", 100*r.Machines[0].Steal)
}

func failedChecks(r result) string {
	var failed []string
	for _, violation := range r.Audit.Violations {
		failed = append(failed, violation.Check)
	}
	if r.Outcome != string(scenario.Switched) {
		failed = append(failed, r.Outcome)
	}
	if len(failed) == 0 {
		return "none"
	}
	return strings.Join(slices.Compact(failed), " ")
}
