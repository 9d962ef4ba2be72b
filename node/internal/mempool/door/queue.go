package door

import (
	"math"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// Size measures transactions in payments. Large ones count by their bytes.
func Size(txs, bytes int) int { return max(txs, bytes>>10) }

// A Queue is what waits.
type Queue struct {
	// Size is by [Size].
	Size int
	// PerBlock is how much of that the chain's limits on bytes and gas let a block hold, or 0 if that is unknown.
	PerBlock float64
}

// Measure is given the totals of what a mempool holds, and the chain's limits on a block. A limit that is not above 0 is none.
func Measure(txs, bytes int, gas float64, blockBytes, blockGas int64) Queue {
	q, blocks := Queue{Size: Size(txs, bytes)}, 0.0
	if blockBytes > 0 {
		blocks = float64(bytes) / float64(blockBytes)
	}
	if blockGas > 0 {
		blocks = max(blocks, gas/float64(blockGas))
	}
	if q.Size > 0 && blocks > 0 {
		q.PerBlock = float64(q.Size) / blocks
	}
	return q
}

func (q Queue) perBlock() float64 {
	if q.PerBlock == 0 {
		return math.Inf(1)
	}
	return q.PerBlock
}

// A Fate is what has become of a transaction that was let in.
type Fate int

// The fates.
const (
	Waits Fate = iota
	Ran
	Dropped
)

const probeEvery, probeLife = 50 * time.Millisecond, 20 * time.Second

// probes find the part of the queue that blocks pass over, such as a peer's flood, or what no proposer wants. It is ahead of nobody.
type probes struct {
	// ran is all that blocks have run.
	ran, unwanted int
	waiting       []probe
	next          time.Time
}

// A probe would be run, if blocks went by age, as they have run due.
type probe struct {
	key  cmttypes.TxKey
	came time.Time
	due  int
}

// note goes by the oldest alone. Others may be early only because their accounts ask for little.
func (p *probes) note(ran int, fateOf func(cmttypes.TxKey) Fate, now time.Time) {
	p.ran += ran
	isOldest := true
	p.waiting = slices.DeleteFunc(p.waiting, func(s probe) bool {
		fate, early := fateOf(s.key), max(0, s.due-p.ran)
		if isOldest && fate == Ran {
			p.unwanted = early
		}
		if fate != Dropped {
			p.unwanted, isOldest = min(p.unwanted, early), false
		}
		return fate != Waits || now.Sub(s.came) > probeLife
	})
}

// wanted is the rest of a queue. The limits on what is passed over say nothing of that.
func (p *probes) wanted(queue Queue) Queue {
	if p.unwanted > 0 {
		return Queue{Size: max(0, queue.Size-p.unwanted)}
	}
	return queue
}
