package history

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
)

// Lately is how long before the end a node must have been seen at the tip.
const Lately = 30 * time.Second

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
				c.AtTip, c.Stayed = Earliest(c.AtTip, e.At), end.Sub(e.At) < Lately
			}
		}
		all = append(all, c)
	}
	return all
}

// released is when the last of the scenario's faults that silenced a node, or one of its sentries, was undone, or zero.
func (r *Run) released(node string) (last time.Time) {
	for _, fault := range r.Faults {
		if fault.At != Unplanned && slices.Contains(silencing, fault.Do) && r.Holds(fault, node) {
			last = Latest(last, fault.Ended)
		}
	}
	return last
}

// FreeSince is when a node was started, or faults last stopped holding it back. It is Never for one that never ran.
func (r *Run) FreeSince(node string) time.Time {
	since := Never
	if statuses := r.Statuses[node]; len(statuses) > 0 {
		since = statuses[0].At
	}
	// One that never got as far as answering still cost something.
	if i := slices.IndexFunc(r.Usage, func(e record.Entry) bool { return e.Node == node }); i >= 0 {
		since = Earliest(since, r.Usage[i].At)
	}
	for _, fault := range r.Faults {
		if fault.Excuses() && r.Holds(fault, node) {
			since = Latest(since, fault.Ended)
		}
	}
	return since
}

// LastAtTip is when a node last held verified state at the tip, up to the end of the drain, or zero.
func (r *Run) LastAtTip(node string) time.Time {
	end := r.End()
	for _, e := range slices.Backward(r.Statuses[node]) {
		if !e.At.After(end) && r.AtTip(node, e.At) {
			return e.At
		}
	}
	return time.Time{}
}

// LastGain is when a node last had more blocks or more of the state than just before, up to the end of the drain, or zero.
func (r *Run) LastGain(node string) time.Time {
	statuses, end := r.Statuses[node], r.End()
	for i := len(statuses) - 1; i > 0; i-- {
		if now, was := statuses[i].Status, statuses[i-1].Status; !statuses[i].At.After(end) && (now.Height > was.Height || now.StateFetched > was.StateFetched) {
			return statuses[i].At
		}
	}
	return time.Time{}
}
