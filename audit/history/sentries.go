package history

import (
	"slices"
	"time"
)

// SentriesOf names a validator's only peers. It is empty for any node that has no sentries.
func (r *Run) SentriesOf(name string) (sentries []string) {
	for _, node := range r.Manifest.Nodes {
		if node.SentryOf != "" && node.SentryOf == name {
			sentries = append(sentries, node.Name)
		}
	}
	return sentries
}

// cutOffBySentries reports whether a validator has sentries, and faults left none of them at work at t.
func (r *Run) cutOffBySentries(name string, t time.Time) bool {
	sentries := r.SentriesOf(name)
	return len(sentries) > 0 && !slices.ContainsFunc(sentries, func(sentry string) bool { return r.AtWork(sentry, t) })
}
