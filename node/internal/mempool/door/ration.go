package door

import (
	"hash/maphash"
	"time"

	"example.org/changeover/node/internal/fair"
)

const (
	// A refusal is taken to cost so much for its request, and for each of its transactions.
	requestCost, txCost = 50 * time.Microsecond, 2 * time.Microsecond
	// An address may use one part in coreShare of a core on refusals, and may save up rationSaved of that.
	coreShare, rationSaved = 20, time.Second
	// longestRest is how long a refusal is held back beyond that. It holds each connection to four requests a second.
	longestRest = 250 * time.Millisecond
	// The state is read for one refused transaction in each lookupEvery, over all addresses.
	lookupEvery = time.Millisecond
)

// rations bound what refusals cost. A client that sends again at once is refused over and over, and however little
// one refusal costs, that would take the node's cores. Each is in Unix nanoseconds, until when it is spent.
type rations struct {
	clients *[slots]int64
	lookups int64
}

// A Refusal says how to answer a request that the door has refused.
type Refusal struct {
	// Rest is how long to hold the answer back, if the node is short of cores.
	Rest time.Duration
	// LookUp is set if the node can afford to see whether the transactions ran long ago.
	LookUp bool
}

// Refuse charges a refusal to its address.
func (d *Door) Refuse(from fair.Client, txs int, now time.Time) Refusal {
	d.mu.Lock()
	defer d.mu.Unlock()
	client := &d.rations.clients[maphash.Comparable(d.shares.seed, from)%slots]
	rest := spend(client, coreShare*(requestCost+time.Duration(txs)*txCost), now)
	return Refusal{Rest: rest, LookUp: spend(&d.rations.lookups, time.Duration(txs)*lookupEvery, now) == 0}
}

// spend returns by how much a ration was overdrawn before.
func spend(until *int64, span time.Duration, now time.Time) (debt time.Duration) {
	used := max(0, time.Duration(*until-now.UnixNano()))
	*until = now.Add(min(used+span, rationSaved+longestRest)).UnixNano()
	return min(max(0, used-rationSaved), longestRest)
}
