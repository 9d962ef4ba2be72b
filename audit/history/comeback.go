package history

import (
	"slices"
	"time"
)

// lately is how long before the end a node that has come back must have been seen at the tip.
const lately = 30 * time.Second

// A Comeback is an honest node of the chain that faults silenced, and had let go by the end.
type Comeback struct {
	Node     string
	Released time.Time // from the last of those faults
	AtTip    time.Time // when it then first held verified state at the tip, or Never
	Stayed   bool      // it was also there in the run's last moments
}

// Comebacks leaves out a node that was never heard from, since it may never have been started.
func (r *Run) Comebacks() (all []Comeback) {
	end := r.End()
	for _, node := range r.Manifest.Nodes {
		c := Comeback{Node: node.Name, Released: r.released(node.Name), AtTip: Never}
		if c.Released.IsZero() || node.Chain != r.Main.ID || len(r.Statuses[c.Node]) == 0 || !r.Honest(c.Node) || !r.AtWork(c.Node, end) {
			continue
		}
		for _, e := range r.Statuses[c.Node] {
			if e.At.After(c.Released) && r.AtTip(c.Node, e.At) {
				c.AtTip, c.Stayed = Earliest(c.AtTip, e.At), end.Sub(e.At) < lately
			}
		}
		all = append(all, c)
	}
	return all
}

// released is when the last of the scenario's faults that silenced a node, or one of its sentries, was undone, or zero.
func (r *Run) released(node string) (last time.Time) {
	for _, sentry := range r.SentriesOf(node) {
		last = Latest(last, r.released(sentry))
	}
	for _, fault := range r.Faults {
		if fault.At != Unplanned && slices.Contains(silencing, fault.Do) && slices.Contains(fault.Nodes, node) {
			last = Latest(last, fault.Ended)
		}
	}
	return last
}
