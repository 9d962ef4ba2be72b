package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A payment's stages, in order. lab/scenarios/README.md says where each ends.
const (
	inWallet = iota
	toNode
	inAdmission
	inGossip
	forProposal
	inPropagation
	inPrevote
	inPrecommit
	inExecution
	inVouching
	inAnswer
	// untraced has the time of every stage that lacks a mark at either end.
	untraced
	stageCount
)

var stageNames = [stageCount]struct{ key, words string }{
	{"wallet", "in the wallet"}, {"to_node", "wallet to node"}, {"admission", "admission"}, {"gossip", "gossip"},
	{"proposal", "wait for a proposal"}, {"propagation", "propagation"}, {"prevote", "prevote"}, {"precommit", "precommit"},
	{"execution", "execution"}, {"vouching", "vouching"}, {"answer", "answer"}, {"untraced", "untraced"},
}

const allStages = "all"

// Stages is where the saved payments of the chain that changes hands waited.
type Stages struct {
	Breakdown
	Windows Windows[Breakdown] `json:"windows"`
	// Slowest has the slowest payment of each of the few blocks where that took longest.
	Slowest []SlowPayment `json:"slowest"`
}

// A Breakdown has the mean of two groups of payments.
type Breakdown struct {
	Payments int   `json:"payments"`
	Typical  Spent `json:"typical"` // the tenth around the median
	Tail     Spent `json:"slowest_1pct"`
}

// Spent is seconds by stage, and their sum.
type Spent map[string]float64

// A SlowPayment is one payment's own way.
type SlowPayment struct {
	Due      *float64 `json:"due"` // in seconds since the load began
	Height   int64    `json:"height"`
	Attempts int      `json:"attempts"`
	Admitter string   `json:"admitted_by"`
	Proposer string   `json:"proposed_by"`
	Reader   string   `json:"read_from"`
	Spent    Spent    `json:"spent"`
}

// A journey is one payment's way from its wallet to its answer.
type journey struct {
	*history.Payment
	admitter, proposer, reader string
	attempts                   int
	wait                       time.Duration
	spent                      [stageCount]time.Duration
}

// stages is nil unless some node was traced, and some payment saved.
func stages(run *history.Run) *Stages {
	if len(run.Traces) == 0 {
		return nil
	}
	all := journeys(run, readMarks(run))
	if len(all) == 0 {
		return nil
	}
	slices.SortFunc(all, func(a, b *journey) int { return cmp.Compare(a.wait, b.wait) })
	s := &Stages{Breakdown: *breakdown(all), Slowest: slowestJourneys(all, run.Marked(record.LoadBegan))}
	s.Windows = byWindow(run, func(w window) *Breakdown {
		return breakdown(slices.DeleteFunc(slices.Clone(all), func(j *journey) bool { return !w.holds(j.Due) }))
	})
	return s
}

func journeys(run *history.Run, m marks) (all []*journey) {
	proposals := map[int64]proposal{}
	for _, block := range run.Main.Blocks {
		proposals[block.Height] = m.proposalOf(run.Main, block)
	}
	for _, e := range run.Saved {
		payment := run.Payment(e.Saved.Tx)
		if payment == nil || payment.Chain != run.Main || payment.Fixed || payment.Kind == record.Probe || !payment.Saved.Equal(e.At) {
			continue
		}
		subject, sent := trace.Subject(e.Saved.Tx), history.Never
		admitted, proposed, read := m.admissions[subject], proposals[payment.Height], m.at(e.Node, payment.Height)
		j := &journey{Payment: payment, admitter: admitted.node, proposer: proposed.by, reader: e.Node, wait: payment.Saved.Sub(payment.Due)}
		for _, hash := range payment.Hashes {
			if sendings := run.Sendings(hash); sendings.Count > 0 {
				sent, j.attempts = history.Earliest(sent, sendings.First), j.attempts+sendings.Count
			}
		}
		ends := [untraced]trace.Time{
			toNode: admitted.came, inAdmission: admitted.admitted, inGossip: m.pooled[atNode{proposed.by, subject}],
			forProposal: proposed.began, inPropagation: proposed.received, inPrevote: proposed.precommitted,
			inPrecommit: read[trace.Decided], inExecution: read[trace.Executed], inVouching: read[trace.Vouched], inAnswer: trace.At(payment.Saved),
		}
		if j.attempts > 0 {
			ends[inWallet] = trace.At(sent)
		}
		j.spent = divide(trace.At(payment.Due), ends)
		all = append(all, j)
	}
	return all
}

// divide shares out a wait, given when each stage ended, or zero. The parts add up to it even if the machines' clocks disagree.
func divide(began trace.Time, ends [untraced]trace.Time) (spent [stageCount]time.Duration) {
	known := true
	for stage, end := range ends {
		if end == 0 {
			known = false
			continue
		}
		if !known {
			stage = untraced
		}
		end = max(began, min(end, ends[inAnswer]))
		spent[stage] += time.Duration(end - began)
		began, known = end, true
	}
	return spent
}

// breakdown is given journeys with the quickest first.
func breakdown(all []*journey) *Breakdown {
	n := len(all)
	if n == 0 {
		return nil
	}
	return &Breakdown{Payments: n, Typical: meanOf(all[n*45/100 : n*55/100+1]), Tail: meanOf(all[n*99/100:])}
}

func meanOf(some []*journey) Spent {
	spent := Spent{}
	for _, j := range some {
		for stage, took := range j.spent {
			spent[stageNames[stage].key] += took.Seconds()
		}
		spent[allStages] += j.wait.Seconds()
	}
	for stage, sum := range spent {
		spent[stage] = rounded(sum / float64(len(some)))
	}
	return spent
}

func slowestJourneys(all []*journey, began time.Time) (slowest []SlowPayment) {
	const shown = 5
	for _, j := range slices.Backward(all) {
		if len(slowest) == shown {
			break
		}
		if !slices.ContainsFunc(slowest, func(p SlowPayment) bool { return p.Height == j.Height }) {
			slowest = append(slowest, SlowPayment{between(began, j.Due), j.Height, j.attempts, j.admitter, j.proposer, j.reader, meanOf([]*journey{j})})
		}
	}
	return slowest
}

func (s *Stages) table() Table {
	if s == nil {
		return nil
	}
	table := Table{{"Where it waited, ms", "typical", "slowest 1%", "slowest"}}
	row := func(key, words string) {
		cells := []string{words}
		for _, spent := range []Spent{s.Typical, s.Tail, s.Slowest[0].Spent} {
			cells = append(cells, fmt.Sprintf("%.0f", 1000*spent[key]))
		}
		table = append(table, cells)
	}
	for _, stage := range stageNames {
		row(stage.key, stage.words)
	}
	row(allStages, "in all")
	return table
}
