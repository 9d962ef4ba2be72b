package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
)

// Comebacks is how the chain's honest nodes fared once the faults that silenced them were undone.
type Comebacks struct {
	Nodes   int      `json:"nodes"`
	Slowest *float64 `json:"slowest_s"` // to reach the tip, of those that did
	Behind  []string `json:"behind"`    // not at the tip at the end
}

// Panics is what the processes' logs tell of, recovered or not.
type Panics struct {
	Count     int        `json:"count"`
	Processes []Panicked `json:"processes"`
}

// Panicked is one process's share of them.
type Panicked struct {
	Name  string   `json:"name"`
	Count int      `json:"count"`
	First []string `json:"first"` // lines of its log
}

func comebacks(run *history.Run) Comebacks {
	all := Comebacks{Behind: []string{}}
	var took []time.Duration
	for _, c := range run.Comebacks() {
		if all.Nodes++; !c.Stayed {
			all.Behind = append(all.Behind, c.Node)
		}
		if c.AtTip.Before(history.Never) {
			took = append(took, c.AtTip.Sub(c.Released))
		}
	}
	all.Slowest = quantile(took, 1)
	return all
}

func panics(run *history.Run) Panics {
	all := Panics{Processes: []Panicked{}}
	for _, e := range run.Panics {
		all.Count += e.Panics.Count
		all.Processes = append(all.Processes, Panicked{e.Node, e.Panics.Count, e.Panics.First})
	}
	slices.SortFunc(all.Processes, func(a, b Panicked) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name)) })
	return all
}

func (r *Report) healthInWords() string {
	text := "no panic in any log"
	if r.Panics.Count > 0 {
		text = r.Panics.inWords()
	}
	c := r.Comebacks
	if c.Nodes > 0 {
		text += fmt.Sprintf("; %d of %d nodes back at the tip after a fault, the slowest in %s", c.Nodes-len(c.Behind), c.Nodes, span(c.Slowest))
	}
	if len(c.Behind) > 0 {
		text += "; behind: " + some(c.Behind)
	}
	return text
}

func (p Panics) inWords() string {
	var names []string
	for _, process := range p.Processes {
		names = append(names, process.Name)
	}
	return fmt.Sprintf("panics in the logs: %s, of %s", count(p.Count), some(names))
}
