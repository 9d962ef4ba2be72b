package history

import (
	"slices"
	"time"
)

// cutOffBySentries reports whether a validator has sentries, and faults left none of them at work at t.
func (r *Run) cutOffBySentries(name string, t time.Time) bool {
	sentries := r.sentries[name]
	return len(sentries) > 0 && !slices.ContainsFunc(sentries, func(sentry string) bool { return r.AtWork(sentry, t) })
}

// Holds reports whether a fault was on a node, or on one of its sentries.
func (r *Run) Holds(fault *Fault, node string) bool {
	return slices.ContainsFunc(fault.Nodes, func(held string) bool { return held == node || slices.Contains(r.sentries[node], held) })
}
