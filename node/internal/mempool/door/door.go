// Package door decides which clients' transactions a node takes, so that what it takes waits for a bounded time.
// It is the node's only answer to overload. See journal/one-door.md and journal/the-queue-in-blocks.md.
//
// The door measures all that is ahead of a newcomer, wherever it waits, against what blocks have committed. It refuses a request that would wait too long.
package door

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/fair"
)

const (
	// overloadLasts is for how long after a refusal the node counts as overloaded.
	overloadLasts = 2 * time.Second
	// leeway is how much longer than the target a queue may be for a client that has had little.
	leeway = 1500 * time.Millisecond
	// lookEvery is how often the backend is asked what it holds.
	lookEvery = 5 * time.Millisecond
)

// A Door is safe for concurrent use.
type Door struct {
	backlog func() Queue
	cores   int
	// unfiled is the size of what has been let in, and still waits for room, for its check or for a predecessor.
	unfiled atomic.Int64

	mu sync.Mutex
	// queue is all that waited at the last look, and all that has been let in since.
	queue           Queue
	looked, refused time.Time
	gauge           gauge
	probes          probes
	part            part
	shares          shares
	rations         rations
}

// New returns an open door. backlog says what the backend holds, or has yet to take in from peers.
func New(backlog func() Queue, fast bool) *Door {
	cores, fastCores := runtime.GOMAXPROCS(0), 0
	if fast {
		fastCores = cores
	}
	return &Door{backlog: backlog, cores: cores, gauge: newGauge(fastCores, time.Now()), shares: newShares(), rations: rations{clients: new([slots]int64)}}
}

// A Ticket lets in one request's transactions. The zero ticket is for those that the door does not count.
type Ticket struct {
	door  *Door
	probe probe
	// Probes is set if the door wants to know of the last of them: see [Ticket.Probe].
	Probes bool
}

// Enter lets in all of a request, or none: the answer to a batch comes whole, so a refusal would wait for the others' block.
// It decodes nothing. After a yes, [Ticket.Filed] must be called for each of the transactions.
func (d *Door) Enter(from fair.Client, txs cmttypes.Txs, now time.Time) (_ Ticket, admitted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.look(now)
	overloaded, queue, longest := d.isOverloaded(now), d.probes.wanted(d.queue), d.gauge.patience()
	if overloaded {
		if d.shares.followsARefusal(from, txs[0], now) {
			d.shares.noteRefusal(from, txs, now)
			return Ticket{}, false
		}
		longest = d.gauge.target + time.Duration((1-d.shares.weight(from, txs, now))*float64(leeway))
		queue.Size += min(d.part.unseen(now), queue.Size/2) // a guess must not leave blocks short
	}
	wait := d.gauge.waitBehind(queue, now, overloaded)
	if wait >= longest && !d.wantsTrial(now) {
		d.refused = now
		d.shares.noteRefusal(from, txs, now)
		return Ticket{}, false
	}
	if overloaded || wait > d.gauge.target/2 { // so a node with time to spare does not look at accounts
		d.shares.count(from, txs, now)
	}
	size := 0
	for _, tx := range txs {
		size += Size(1, len(tx))
	}
	d.queue.Size += size
	d.unfiled.Add(int64(size))
	d.part.add(size, now)
	ticket := Ticket{door: d, probe: probe{came: now, due: d.probes.ran + d.queue.Size}, Probes: !now.Before(d.probes.next)}
	if wait >= longest {
		d.probes.next = now.Add(d.gauge.target)
	} else if ticket.Probes {
		d.probes.next = now.Add(probeEvery)
	}
	return ticket, true
}

// wantsTrial is true while blocks come and leave a queue, with no probe in it. One that no block wants would otherwise shut the door for good.
func (d *Door) wantsTrial(now time.Time) bool {
	return len(d.probes.waiting) == 0 && !now.Before(d.probes.next) && d.gauge.isStanding() && now.Sub(d.gauge.lastBlock) < d.gauge.target
}

func (d *Door) look(now time.Time) {
	if now.Sub(d.looked) >= lookEvery {
		d.queue, d.looked = d.backlog(), now
		d.queue.Size += int(d.unfiled.Load())
	}
}

func (d *Door) isOverloaded(now time.Time) bool { return now.Sub(d.refused) < overloadLasts }

// Filed says that the backend has taken or refused one of the transactions.
func (t *Ticket) Filed(tx cmttypes.Tx) {
	if t.door != nil {
		t.door.unfiled.Add(-int64(Size(1, len(tx))))
	}
}

// Probe names the request's last transaction, which the backend holds. Its first may go ahead of the queue, as any account's does.
func (t *Ticket) Probe(key cmttypes.TxKey) {
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	t.probe.key = key
	t.door.probes.waiting = append(t.door.probes.waiting, t.probe)
}

// Committed is told the [Size] of the blocks since the last call.
func (d *Door) Committed(size int, fateOf func(cmttypes.TxKey) Fate, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.queue.Size // which has the block's own, if there are clients
	d.look(now)
	d.probes.note(size, fateOf, now)
	d.probes.unwanted = min(d.probes.unwanted, d.queue.Size)
	d.gauge.note(size, d.probes.wanted(Queue{max(before, d.queue.Size), d.queue.PerBlock}), now, d.isOverloaded(now))
	d.part.note(size, now)
	d.shares.fade(now, d.gauge.target)
}
