package audit

import (
	"maps"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// roundOfAttacks is how long a lone stranger may need to make each of its attacks once.
const roundOfAttacks = 20 * time.Second

// attacksWereDelivered keeps a run from passing because its strangers never got through.
func (a *auditor) attacksWereDelivered() {
	if !slices.ContainsFunc(a.Faults, a.hadTimeToAttack) {
		return
	}
	if len(a.Attacks) == 0 {
		a.missingf("any stranger's word that it has attacked")
	}
	for _, name := range slices.Sorted(maps.Keys(a.Attacks)) {
		if a.Attacks[name] == 0 {
			a.failf("the attack %s never reached a node", name)
		}
	}
}

// hadTimeToAttack reports whether a fault is an attack that had a whole round in which other
// faults left all of its strangers at work, and some node within their reach.
func (a *auditor) hadTimeToAttack(fault *history.Fault) bool {
	if fault.Do != "attack" || len(fault.Nodes) == 0 {
		return false
	}
	var undisturbed time.Duration
	for t := fault.Span().From; t.Before(history.Earliest(fault.Span().To, a.End())); t = t.Add(time.Second) {
		idle := func(stranger string) bool { return !a.AtWork(stranger, t) }
		reachable := func(node record.Node) bool {
			hidden := slices.ContainsFunc(a.Manifest.Nodes, func(other record.Node) bool { return other.SentryOf == node.Name })
			return node.Chain == a.Main.ID && !hidden && a.AtWork(node.Name, t) && a.AtTip(node.Name, t)
		}
		if undisturbed += time.Second; slices.ContainsFunc(fault.Nodes, idle) || !slices.ContainsFunc(a.Manifest.Nodes, reachable) {
			undisturbed = 0
		} else if undisturbed > roundOfAttacks {
			return true
		}
	}
	return false
}
