// Package door decides which clients' transactions a node takes, so that what it takes waits for a bounded time.
// It is the node's only answer to overload. See journal/one-door.md.
//
// The door counts every transaction that is ahead of a newcomer, wherever it waits. It times a sample of those that it lets in,
// from their coming to their block, and so learns how quickly that queue moves. It refuses a request that would wait too long.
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
	// leeway is how much longer than the target a queue may be before the first refusal, and for a client that has had little.
	leeway = 1500 * time.Millisecond
	// A door that has nothing timed lets in a transaction in each trialEvery. Otherwise a queue that no block wants would shut it for good.
	trialEvery = 50 * time.Millisecond
	// lookEvery is how often the backend is asked what it holds.
	lookEvery = 5 * time.Millisecond
)

// A Door is safe for concurrent use.
type Door struct {
	backlog func() int
	cores   int
	// unfiled counts what has been let in, and still waits for room, for its check or for a predecessor.
	unfiled atomic.Int64

	mu sync.Mutex
	// queue is all that waited at the last look, and all that has been let in since.
	queue                      int
	looked, refused, nextTrial time.Time
	gauge                      gauge
	shares                     shares
	rations                    rations
}

// New returns an open door. backlog says how many payments the backend holds, or has yet to take in from peers.
func New(backlog func() int, fast bool) *Door {
	cores, fastCores := runtime.GOMAXPROCS(0), 0
	if fast {
		fastCores = cores
	}
	return &Door{backlog: backlog, cores: cores, gauge: newGauge(fastCores, time.Now()), shares: newShares(), rations: rations{clients: new([slots]int64)}}
}

// A Ticket lets in one request's transactions. The zero ticket is for those that the door does not count.
type Ticket struct {
	door  *Door
	came  time.Time
	ahead int
	// Timed is set if the door wants to know of one of them: see [Ticket.Time].
	Timed bool
}

// Enter lets in all of a request, or none: the answer to a batch comes whole, so a refusal would wait for the others' block.
// It decodes nothing. After a yes, [Ticket.Filed] must be called for each of the transactions.
func (d *Door) Enter(from fair.Client, txs cmttypes.Txs, now time.Time) (_ Ticket, admitted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.look(now)
	overloaded := d.isOverloaded(now)
	wait, longest := d.gauge.waitBehind(d.queue, now, overloaded), d.gauge.target+leeway
	if overloaded {
		if d.shares.followsARefusal(from, txs[0], now) {
			d.shares.noteRefusal(from, txs, now)
			return Ticket{}, false
		}
		longest -= time.Duration(d.shares.weight(from, txs, now) * float64(leeway))
	}
	isTrial := wait >= longest && d.gauge.wantsTrial(now) && now.After(d.nextTrial)
	if isTrial {
		d.nextTrial = now.Add(time.Duration(len(txs)) * trialEvery)
	} else if wait >= longest {
		d.refused = now
		d.shares.noteRefusal(from, txs, now)
		return Ticket{}, false
	}
	if overloaded || wait > d.gauge.target/2 { // so a node with time to spare does not look at accounts
		d.shares.count(from, txs, now)
	}
	ticket := Ticket{door: d, came: now, ahead: d.queue + len(txs)/2, Timed: d.gauge.wantsSample(now) || isTrial}
	d.queue += len(txs)
	d.unfiled.Add(int64(len(txs)))
	return ticket, true
}

func (d *Door) look(now time.Time) {
	if now.Sub(d.looked) >= lookEvery {
		d.queue, d.looked = d.backlog()+int(d.unfiled.Load()), now
	}
}

func (d *Door) isOverloaded(now time.Time) bool { return now.Sub(d.refused) < overloadLasts }

// Filed says that the backend has taken or refused one of the transactions.
func (t *Ticket) Filed() {
	if t.door != nil {
		t.door.unfiled.Add(-1)
	}
}

// Time names the transaction to be timed, which the backend holds. It must not have waited for a predecessor, which is its sender's doing.
func (t *Ticket) Time(key cmttypes.TxKey) {
	t.Timed = false
	t.door.mu.Lock()
	defer t.door.mu.Unlock()
	t.door.gauge.samples = append(t.door.gauge.samples, sample{key, t.came, t.ahead})
}

// A Fate is what has become of a transaction that was let in.
type Fate int

// The fates.
const (
	Waits Fate = iota
	Ran
	Dropped
)

// Committed is told of each block, and how many transactions it ran.
func (d *Door) Committed(txs int, fateOf func(cmttypes.TxKey) Fate, now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.queue // which has the block's own, if there are clients
	d.look(now)
	d.gauge.note(block{txs, now, fateOf}, max(before, d.queue), d.isOverloaded(now))
	d.shares.fade(now, d.gauge.target)
}
