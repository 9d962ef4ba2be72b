package report

import (
	"fmt"
	"strings"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A Fault is one that the scenario wrote. Times are in seconds since the load began.
type Fault struct {
	At      string   `json:"at"`
	Handoff int      `json:"handoff"` // of the route, from 1
	Do      string   `json:"do"`
	Who     string   `json:"who"`
	Nodes   []string `json:"nodes"`
	Began   *float64 `json:"began"`
	Ended   *float64 `json:"ended"`
	// MissedHandoff is set if it was to come just before L, and was not in force between then and L+1.
	MissedHandoff bool `json:"missed_handoff"`
}

// An Outage is a time in which faults had taken the chain's quorum.
type Outage struct {
	Began   *float64 `json:"began"`
	Ended   *float64 `json:"ended"`
	Excused bool     `json:"excused"` // the audit left it out of payments' waits; this report never does
}

func faults(run *history.Run) []Fault {
	start, all := run.Marked(record.LoadBegan), []Fault{}
	for _, f := range run.Faults {
		all = append(all, Fault{f.At, f.Leg + 1, f.Do, f.Who, append([]string{}, f.Nodes...), between(start, f.Began), between(start, f.Ended), missedHandoff(run, f)})
	}
	return all
}

// missedHandoff allows for L being put off by a block, and for the observer hearing of a block after the fault did.
func missedHandoff(run *history.Run, f *history.Fault) bool {
	var ahead int64
	if _, err := fmt.Sscanf(f.At, "handoff-%dblocks", &ahead); err != nil || f.Began.IsZero() {
		return false
	}
	if f.Leg >= len(run.Legs) || run.Legs[f.Leg].Handoff == nil {
		return !run.Stalled() // a chain may stall between its swap and L
	}
	l := run.Legs[f.Leg].Handoff.Height
	return f.Span().To.Before(run.Main.SeenAt(l-ahead-2)) || f.Began.After(run.Main.SeenAt(l+1))
}

func (r *Report) missedInWords() string {
	var missed []string
	for _, f := range r.Faults {
		if f.MissedHandoff {
			missed = append(missed, fmt.Sprintf(" The fault %q was not in force at the handoff.", strings.TrimSpace(f.Do+" "+f.Who)))
		}
	}
	return strings.Join(missed, "")
}

func outages(run *history.Run) []Outage {
	start, all := run.Marked(record.LoadBegan), []Outage{}
	for _, outage := range run.Outages {
		all = append(all, Outage{between(start, outage.From), between(start, outage.To), outage.Excused})
	}
	return all
}
