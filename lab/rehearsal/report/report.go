// Package report turns a rehearsal's record into a verdict: report.json as lab/scenarios/README.md
// specifies it, report.html, and plain text. Every figure is computed from the record.
package report

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	abci "github.com/cometbft/cometbft/abci/types"

	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A Report is the verdict on one run. A figure that the run gave no occasion for is null.
type Report struct {
	Name           string  `json:"name"`
	Seed           int64   `json:"seed"`
	Expected       string  `json:"expected"`
	Outcome        string  `json:"outcome"`
	HandoffHeight  *int64  `json:"handoff_height"` // the last, on a route of several
	HandoffHeights []int64 `json:"handoff_heights"`
	// Legs has the figures of each plan that was approved. Those below are the worst of them.
	Legs []Leg `json:"legs"`

	// Daemon is there if the chain was a team's own.
	Daemon *Daemon `json:"daemon,omitempty"`

	Audit    Audit      `json:"audit"`
	CutShort *CutShort  `json:"cut_short"`
	Payments Payments   `json:"payments"`
	Wallets  Wallets    `json:"wallets"`
	Gateway  Gateway    `json:"gateway"`
	BlockGap BlockGap   `json:"block_gap_s"`
	Links    Links      `json:"links"`
	Packets  Packets    `json:"packets"`
	Sync     Sync       `json:"sync"`
	Cost     Cost       `json:"cost"`
	Size     Size       `json:"size"`
	Machines []Machine  `json:"machines"`
	Stages   *Stages    `json:"stages_s"`
	Activity Activities `json:"activity"`
	Faults   []Fault    `json:"faults"`
	Outages  []Outage   `json:"outages"`

	Contracts *Contracts `json:"contracts,omitempty"` // only of the CosmWasm chain

	Overload *Overload `json:"overload,omitempty"` // only if the scenario has one

	Comebacks Comebacks `json:"comebacks"`
	Panics    Panics    `json:"panics"`
	Diagnosis Diagnosis `json:"diagnosis"`
	// Attacks has how often strangers delivered each.
	Attacks map[string]int `json:"attacks"`

	Verdict *audit.Verdict `json:"-"`
}

// Audit is the audit's verdict, and how much it rests on.
type Audit struct {
	Passed     bool              `json:"passed"`
	Violations []audit.Violation `json:"violations"`
	Checked    Checked           `json:"checked"`
	// Unchecked says which checks could not be made, or not in full, and why.
	Unchecked []string `json:"unchecked,omitempty"`
}

// Checked counts what the audit verified.
type Checked struct {
	Blocks   int64 `json:"blocks"` // of all chains
	Payments int   `json:"payments"`
	Packets  int   `json:"packets"`
	Clients  int   `json:"clients"`
	Replayed int64 `json:"replayed_blocks"`
}

// Size is how large the run was.
type Size struct {
	Machines  int `json:"machines"`
	Processes int `json:"processes"`
}

// Conclude audits the record of the run whose output is in out, and writes the reports beside it.
// newApp returns the chain's application as it was before its first block. If it is nil, what the last replay found stands.
func Conclude(out string, newApp func(chainID string) (abci.Application, error)) (*Report, error) {
	run, err := history.Load(record.Dir(out))
	if err != nil {
		return nil, err
	}
	return ConcludeRun(out, run, newApp)
}

// ConcludeRun is Conclude for a record that has been read.
func ConcludeRun(out string, run *history.Run, newApp func(chainID string) (abci.Application, error)) (*Report, error) {
	dir := record.Dir(out)
	genesis, err := record.ReadGenesis(dir, run.Main.ID)
	if err != nil && !errors.Is(err, fs.ErrNotExist) { // the audit has a word to say about a missing one
		return nil, err
	}
	replay := &audit.Replay{Genesis: genesis, NewApp: newApp}
	if newApp == nil {
		replay.Earlier = readFindings(dir)
	}
	verdict := audit.Audit(run, replay)
	if newApp != nil && run.Manifest.Daemon != nil {
		if err := writeFindings(dir, verdict.Findings()); err != nil {
			return nil, err
		}
	}
	report := New(run, verdict)
	return report, report.save(out, run)
}

// New works out the figures of a run.
func New(run *history.Run, verdict *audit.Verdict) *Report {
	m := run.Manifest
	cut, verdict := cutShort(run, verdict)
	r := &Report{
		Name: m.Name, Seed: m.Seed, Expected: m.Expect, Outcome: run.Outcome(), HandoffHeights: []int64{}, Daemon: daemon(m),
		Audit:    Audit{Passed: verdict.Passed(), Violations: verdict.Violations(), Checked: checked(run, verdict), Unchecked: verdict.Unchecked()},
		CutShort: cut,
		Payments: payments(run),
		Wallets:  wallets(run),
		Gateway:  gateway(run),
		BlockGap: blockGap(run),
		Links:    links(run),
		Packets:  packets(run),
		Sync:     sync(run),
		Cost:     cost(run),
		Size:     Size{m.Machines, m.Processes},
		Machines: machines(run),
		Stages:   stages(run),
		Activity: activities(run),
		Faults:   faults(run),
		Outages:  outages(run),
		Verdict:  verdict,

		Contracts: contracts(run),
		Overload:  overload(run),
		Comebacks: comebacks(run),
		Panics:    panics(run),
		Diagnosis: diagnosis(run),
		Attacks:   run.Attacks,
	}
	for _, leg := range run.Handoffs() {
		r.HandoffHeight, r.HandoffHeights = new(leg.Handoff.Height), append(r.HandoffHeights, leg.Handoff.Height)
	}
	r.Legs = legs(run)
	r.takeTheWorst()
	return r
}

func checked(run *history.Run, verdict *audit.Verdict) Checked {
	c := Checked{Payments: len(run.Payments) + len(run.Fixed), Packets: len(run.Packets), Clients: len(run.Manifest.Watchers), Replayed: verdict.Replayed}
	for _, chain := range run.Chains {
		c.Blocks += int64(len(chain.Blocks))
		c.Clients += len(chain.Clients)
	}
	return c
}

// OK reports whether the audit passed and the outcome was the expected one.
func (r *Report) OK() bool { return r.Audit.Passed && r.Outcome == r.Expected }

func (r *Report) save(out string, run *history.Run) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	page, err := r.html(run)
	if err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(out, "report.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(out, "report.html"), page, 0o644),
	)
}
