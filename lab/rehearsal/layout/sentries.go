package layout

import (
	"cmp"
	"fmt"
	"slices"

	"example.org/changeover/lab/rehearsal/scenario"
)

// addSentries puts full nodes in front of each of the chain's validators. A sentry is in no
// crew, so that "old" and "new" never pick it, but it starts when its validator does.
func (l *Layout) addSentries(chain scenario.Chain) {
	index := 0
	for _, validator := range slices.Clone(l.Chain.Nodes) {
		if validator.Power == 0 {
			continue
		}
		for i := range chain.Sentries {
			sentry := &Process{Name: fmt.Sprint(validator.Name, "-sentry", i), Role: Sentry, Index: index, Leg: validator.Leg, Shields: validator}
			sentry.StockComet = chain.StockSentries && validator.Role == OldNode
			sentry.StockStore = sentry.StockComet
			l.addNode(&l.Chain, sentry)
			validator.Sentries = append(validator.Sentries, sentry)
			connect(validator, sentry)
			index++
		}
	}
}

// fronts has each validator's sentries in its place.
func fronts(nodes []*Process) (public []*Process) {
	for _, node := range nodes {
		if public = append(public, node.Sentries...); len(node.Sentries) == 0 {
			public = append(public, node)
		}
	}
	return public
}

// Public lists the nodes that take clients, and peers whom they do not know: all but validators that have sentries.
func (c Chain) Public() []*Process {
	return fronts(slices.DeleteFunc(slices.Clone(c.Nodes), func(p *Process) bool { return p.Role == Sentry }))
}

// Principal is a sentry's validator, and any other process itself.
func (p *Process) Principal() *Process { return cmp.Or(p.Shields, p) }

// WithSentries adds to the names of some processes those of their sentries.
func (l *Layout) WithSentries(names []string) []string {
	all := slices.Clone(names)
	for _, sentry := range l.Role(Sentry) {
		if slices.Contains(names, sentry.Shields.Name) {
			all = append(all, sentry.Name)
		}
	}
	return all
}
