package door

import (
	"time"

	"example.org/changeover/node/internal/fair"
)

const (
	// A refusal is taken to cost so much for its request, and for each of its transactions. Most of that is HTTP's and the kernel's.
	requestCost, txCost = 100 * time.Microsecond, 5 * time.Microsecond
	// Refusals may use one part in coresShare of the cores, and may save up rationSaved of that.
	coresShare, rationSaved = 10, time.Second
	// An address floods the node if its own refusals use more than one part in floodShare of a core.
	floodShare = 200
	// Beyond the ration, a flood's answers are held back for up to longestRest, and others' for up to briefRest.
	longestRest, briefRest = 8 * time.Second, 250 * time.Millisecond
	// The state is read for one refused transaction in each lookupEvery.
	lookupEvery = time.Millisecond
)

// rations bound what refusals cost. However little one costs, enough of them take the node's cores, and only a late answer slows their sender.
// Each is in Unix nanoseconds, until when it is spent.
type rations struct {
	clients      *[slots]int64
	all, lookups int64
}

// A Refusal says how to answer a request that the door has refused.
type Refusal struct {
	// Rest is how long to hold the answer back.
	Rest time.Duration
	// LookUp is set if the node can afford to see whether the transactions ran long ago.
	LookUp bool
}

// Refuse charges a refusal to the rations. Only a node that is short of cores holds any answer back.
func (d *Door) Refuse(from fair.Client, txs int, strained bool, now time.Time) (r Refusal) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r.LookUp = spend(&d.rations.lookups, time.Duration(txs)*lookupEvery, lookupEvery, now) == 0
	if !strained {
		return r
	}
	cost, client := requestCost+time.Duration(txs)*txCost, &d.rations.clients[d.shares.keyOf(from)%slots]
	r.Rest = spend(&d.rations.all, cost*coresShare/time.Duration(d.cores), longestRest, now)
	if floods := spend(client, cost*floodShare, longestRest, now) > 0; !floods {
		r.Rest = min(r.Rest, briefRest)
	}
	return r
}

// spend returns by how much a ration was overdrawn before, which is at most mostDebt.
func spend(until *int64, span, mostDebt time.Duration, now time.Time) (debt time.Duration) {
	used := max(0, time.Duration(*until-now.UnixNano()))
	*until = now.Add(min(used+span, rationSaved+mostDebt)).UnixNano()
	return max(0, used-rationSaved)
}
