package door

import (
	"math"
	"slices"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

const (
	// The target is the wait at which an overloaded node holds its queue. With less, blocks would not be full.
	leastTarget, targetBlocks = 2 * time.Second, 2.5
	// While blocks are slow, targetBlocks of the largest of the last sizesKept may wait, though that is up to mostStretch times the target.
	sizesKept, mostStretch = 8, 3
	// longestBlock keeps a chain that makes no empty blocks from taking its idleness for its pace.
	longestBlock = 10 * time.Second

	// A quiet chain has not shown what it can do, so it takes untriedQueue at once. That is the default size of CometBFT's mempool.
	// A fast node takes untriedPerCore for each of two cores, which it commits in about as long.
	// One that has been slow with at least triedQueue waiting still takes shortestQueue.
	untriedQueue, triedQueue, shortestQueue = 5000, 250, 1000
	untriedPerCore                          = 7500
	standingBlocks                          = 2
	// A transaction may need reach to get to a distant proposer, so what came later than that was not left behind.
	reach = 750 * time.Millisecond

	sampleEvery, mostSamples = 5 * time.Millisecond, 2048
	// What blocks have shown counts for half after halfLife, and for nothing once the samples weigh less than fewSamples.
	halfLife, fewSamples = time.Second, 0.5

	// A gap begins when a block is overdue by its usual interval, and by gapSlack.
	gapSlack = 500 * time.Millisecond
	// In a gap the load may be gapGrowth times what it was. Afterwards gapRepaid of the chain's time goes to what gathered.
	gapGrowth, gapRepaid = 2, 0.15
)

// A gauge knows how quickly the queue moves.
//
// It divides what was ahead of a transaction by how long that waited. So it allows for the queues that this node cannot see, such as
// other nodes' clients, and for what it counts but no block wants. While the chain has time to spare, that rate is only the load.
type gauge struct {
	target  time.Duration
	untried int
	fast    bool
	// intervals are those of the last blocks that came with no long queue, and usual is their median.
	intervals []time.Duration
	usual     time.Duration
	lastBlock time.Time
	// sizes are those of the last blocks, in transactions.
	sizes []int
	// queued is what waited at the last block, besides its own. leftBehind counts the blocks in a row that ran much less than that.
	queued, leftBehind int
	// full is set from when blocks leave a standing queue until the overload ends.
	full bool
	// pressed is set if the last block left a long queue, whichever nodes had let that in.
	pressed bool

	samples []sample // that wait
	sampled time.Time
	// These sums fade. The first three are of the samples that blocks have run, and the others of the blocks.
	weight, ahead, waited float64
	txs, seconds          float64

	// excused is the part of the queue that gathered in gaps. It shows a fault or a handoff, and no overload.
	excused float64
}

type sample struct {
	key   cmttypes.TxKey
	came  time.Time
	ahead int
}

type block struct {
	txs    int
	at     time.Time
	fateOf func(cmttypes.TxKey) Fate
}

func newGauge(fastCores int, now time.Time) gauge {
	g := gauge{untried: max(untriedQueue, min(fastCores, 2)*untriedPerCore), fast: fastCores > 0, lastBlock: now, sizes: []int{0}}
	g.noteInterval(time.Second)
	return g
}

// committed is what blocks have lately run in a second.
func (g *gauge) committed() float64 { return g.txs / max(g.seconds, 0.001) }

// rate is in transactions a second. Samples understate it if they all come just after a block, when little is ahead of them.
// So it is at least what blocks have run, unless the samples waited longer than that would explain.
func (g *gauge) rate() float64 {
	committed := g.committed()
	if g.weight < fewSamples {
		return committed
	}
	timely := min(1, g.target.Seconds()*g.weight/g.waited)
	return max(g.ahead/g.waited, committed*timely*timely)
}

// waitBehind is how long a transaction would wait behind so many, but for gaps.
func (g *gauge) waitBehind(queue int, now time.Time, overloaded bool) time.Duration {
	least := g.untried
	if g.isSlow() || g.isStanding() {
		least = shortestQueue
	}
	rate := max(g.rate(), g.rateByBlocks(), float64(least)/(g.target+leeway).Seconds())
	counted := float64(queue) - g.excused - gapGrowth*g.rate()*g.gap(now, overloaded).Seconds()
	return time.Duration(max(0, counted) / rate * float64(time.Second))
}

// rateByBlocks is the rate at which the target would hold what is under way in any case: a block that is being decided, and the next.
// If failed rounds or a slow validator make blocks late, a shorter queue would only make them smaller, and the chain slower still.
// A standard node's blocks are also slow whenever they are full, and the largest is then only one that overran. So it then goes by the median.
func (g *gauge) rateByBlocks() float64 {
	size := slices.Max(g.sizes)
	if !g.fast && g.full {
		size = slices.Sorted(slices.Values(g.sizes))[len(g.sizes)/2]
	}
	return min(targetBlocks*float64(size)/g.target.Seconds(), mostStretch*g.committed())
}

// isSlow reports whether samples have lately waited for most of the target, behind a real queue.
func (g *gauge) isSlow() bool {
	return g.weight >= fewSamples && g.ahead >= triedQueue*g.weight && g.waited >= g.target.Seconds()*g.weight*2/3
}

// isStanding reports whether block after block has left a real queue behind. That shows sooner than any wait, and while the door lets in no samples.
func (g *gauge) isStanding() bool { return g.leftBehind >= standingBlocks }

// gap is for how long the chain has stood. None is excused under a long queue, since the load may be the cause.
func (g *gauge) gap(now time.Time, overloaded bool) time.Duration {
	if overloaded || g.pressed {
		return 0
	}
	return max(0, now.Sub(g.lastBlock)-2*g.usual-gapSlack)
}

// wantsTrial is true while blocks come, and show nothing of how long a transaction waits.
func (g *gauge) wantsTrial(now time.Time) bool {
	return g.weight < fewSamples && g.isStanding() && now.Sub(g.lastBlock) < g.target && len(g.samples) < mostSamples
}

func (g *gauge) wantsSample(now time.Time) bool {
	wants := now.Sub(g.sampled) >= max(sampleEvery, g.target/(mostSamples/4)) && len(g.samples) < mostSamples
	if wants {
		g.sampled = now
	}
	return wants
}

func (g *gauge) note(b block, queue int, overloaded bool) {
	interval, gap := b.at.Sub(g.lastBlock), g.gap(b.at, overloaded)
	if g.lastBlock = b.at; !overloaded && !g.pressed {
		g.noteInterval(interval)
	}
	if g.leftBehind++; g.queued-b.txs < max(shortestQueue, int(g.committed()*reach.Seconds())) {
		g.leftBehind = 0
	}
	g.full = g.isStanding() || g.full && overloaded
	g.queued, g.sizes = queue-b.txs, append(g.sizes[max(0, len(g.sizes)-sizesKept+1):], b.txs)
	defer func() {
		g.pressed = g.isStanding() && g.excused == 0 || g.waitBehind(g.queued, b.at, true) >= g.target
	}()
	if gap > 0 {
		g.excused = min(float64(queue), g.excused+gapGrowth*g.rate()*gap.Seconds())
		g.samples = nil
		return
	}
	g.excused = max(0, min(float64(queue), g.excused-gapRepaid*g.rate()*interval.Seconds()))
	kept := math.Exp2(-interval.Seconds() / max(halfLife, g.usual).Seconds())
	g.txs, g.seconds = kept*g.txs+float64(b.txs), kept*g.seconds+interval.Seconds()
	g.weight, g.ahead, g.waited = kept*g.weight, kept*g.ahead, kept*g.waited
	g.samples = slices.DeleteFunc(g.samples, func(s sample) bool {
		fate, waited := b.fateOf(s.key), b.at.Sub(s.came)
		if fate == Ran {
			g.weight, g.ahead, g.waited = g.weight+1, g.ahead+float64(s.ahead), g.waited+max(waited, time.Millisecond).Seconds()
		}
		return fate != Waits || waited > 30*g.target // which no block wants
	})
}

func (g *gauge) noteInterval(interval time.Duration) {
	const kept = 31
	g.intervals = append(g.intervals[max(0, len(g.intervals)-kept+1):], min(interval, longestBlock))
	g.usual = slices.Sorted(slices.Values(g.intervals))[(len(g.intervals)-1)/2]
	g.target = max(leastTarget, time.Duration(targetBlocks*float64(g.usual)))
}
