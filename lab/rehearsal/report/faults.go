package report

import (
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
		all = append(all, Fault{f.At, f.Leg + 1, f.Do, f.Who, append([]string{}, f.Nodes...), between(start, f.Began), between(start, f.Ended)})
	}
	return all
}

func outages(run *history.Run) []Outage {
	start, all := run.Marked(record.LoadBegan), []Outage{}
	for _, outage := range run.Outages {
		all = append(all, Outage{between(start, outage.From), between(start, outage.To), outage.Excused})
	}
	return all
}
