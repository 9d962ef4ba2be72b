package door

import (
	"math"
	"slices"
	"time"
)

const (
	// The target is the wait at which an overloaded node holds its queue. With less, blocks would not be full.
	leastTarget, targetBlocks = 1500 * time.Millisecond, 2.3
	// The first refusal comes no sooner than at leastPatience.
	leastPatience = 3500 * time.Millisecond
	// longestBlock keeps a chain that makes no empty blocks from taking its idleness for its pace.
	longestBlock = 10 * time.Second

	// A quiet chain has not shown what it can do, so it takes untriedQueue at once. That is the default size of CometBFT's mempool.
	// A fast node takes untriedPerCore for each of two cores, which it commits in about as long. Any takes shortestQueue.
	// But none takes more than the chain's limits let blocks hold, which a fast node makes up to hurry times as often as usual.
	untriedQueue, untriedPerCore, shortestQueue, hurry = 5000, 7500, 1000, 5

	// A queue stands once so many blocks in a row have left it behind. What came within reach of one may not have got to its proposer.
	standingBlocks, reach = 2, 750 * time.Millisecond
	// What blocks have committed counts for half after halfLife, or after fullLife if they were full. The load and the capacity do after remembered.
	halfLife, fullLife, remembered = time.Second, 4 * time.Second, 30 * time.Second

	// A gap begins when a block is overdue by its usual interval, and by gapSlack.
	gapSlack = 500 * time.Millisecond
	// A peak is up to peakOverLoad times the usual load, or from leastPeak to mostPeak times the capacity. Its queue may grow until it takes longestPeak.
	peakOverLoad, leastPeak, mostPeak, longestPeak = 2.5, 1.3, 1.6, 10 * time.Second
	// So much of the capacity works off the rest of a gap, or all that was excused once the node refuses.
	gapRepaid, overloadRepaid = 0.15, 0.5
)

// A gauge knows how long a queue takes. All its amounts are in payments: see [Size].
type gauge struct {
	target time.Duration
	// untried is the capacity of a chain that has shown none.
	untried, hurry float64
	// intervals are those of the last blocks, and usual is their median.
	intervals []time.Duration
	usual     time.Duration
	lastBlock time.Time

	// committed is what blocks have run lately, and load is what they usually do. full is of those alone that have left a queue behind.
	committed, load, full average
	// came is what has lately joined the queue, by way of any node.
	came average
	// capacity is what blocks have committed in a second when a queue last stood, or more if they have shown more since.
	capacity float64
	// queued is what waited at the last block, besides its own. leftBehind counts the blocks in a row that ran much less than that.
	queued, leftBehind int
	// excused is the part of the queue that gathered in gaps, or slowly. It shows a fault, a handoff or a peak, and no overload.
	excused float64
}

func newGauge(fastCores int, now time.Time) gauge {
	g := gauge{untried: float64(max(untriedQueue, min(fastCores, 2)*untriedPerCore)) / leastPatience.Seconds(), hurry: 1, lastBlock: now}
	if g.capacity = g.untried; fastCores > 0 {
		g.hurry = hurry
	}
	g.noteInterval(time.Second)
	return g
}

// patience is the wait at which a node begins to refuse.
func (g *gauge) patience() time.Duration { return max(leastPatience, g.target+leeway) }

// rate is how quickly a queue moves, of which a block may hold perBlock.
func (g *gauge) rate(perBlock float64) float64 {
	return min(max(g.capacity, shortestQueue/g.patience().Seconds()), g.hurry*perBlock/g.usual.Seconds())
}

// waitBehind is how long a transaction would wait behind a queue, but for what is excused.
func (g *gauge) waitBehind(queue Queue, now time.Time, overloaded bool) time.Duration {
	counted := float64(queue.Size) - g.excused
	if !overloaded {
		counted -= g.peakLoad() * max(0, now.Sub(g.lastBlock)-g.usual).Seconds()
	}
	return time.Duration(max(0, counted) / g.rate(queue.perBlock()) * float64(time.Second))
}

// peakLoad is the most that may come in a second, and be taken for a peak.
func (g *gauge) peakLoad() float64 {
	load := max(peakOverLoad*g.load.perSecond(), leastPeak*g.committed.perSecond())
	if g.load.seconds < fullLife.Seconds() { // the node has just started
		load = max(load, mostPeak*g.untried)
	}
	if g.isStanding() {
		return min(load, mostPeak*g.capacity)
	}
	return load
}

func (g *gauge) isStanding() bool { return g.leftBehind >= standingBlocks }

// note is told of a block that ran so much of a queue.
func (g *gauge) note(ran int, queue Queue, now time.Time, overloaded bool) {
	interval, peakLoad := now.Sub(g.lastBlock), g.peakLoad()
	gap := max(0, interval-2*g.usual-gapSlack)
	if overloaded { // the load may be the cause
		gap = 0
	}
	g.lastBlock = now
	g.noteInterval(interval)
	if g.leftBehind++; float64(g.queued-ran) < max(min(shortestQueue, queue.perBlock()), g.committed.perSecond()*reach.Seconds()) {
		g.leftBehind = 0
	}
	g.came.add(queue.Size-g.queued, interval, halfLife)
	g.queued = queue.Size - ran
	if gap == 0 {
		g.noteRate(ran, interval, overloaded)
	}
	rate := g.rate(queue.perBlock())
	switch work, peak := rate*(interval-gap).Seconds(), rate*(longestPeak-g.patience()).Seconds(); {
	case overloaded:
		g.excused -= overloadRepaid * work
	case g.excused > peak:
		g.excused = max(peak, g.excused-gapRepaid*work)
	default:
		beyond := max(0, g.came.perSecond()-peakLoad) * interval.Seconds() // which shows that it is no peak
		g.excused = min(peak, g.excused+max(0, peakLoad*(interval-gap).Seconds()-beyond-float64(ran)))
	}
	g.excused += peakLoad * gap.Seconds()
	g.excused = max(0, min(g.excused, float64(queue.Size)-min(rate, g.committed.perSecond())*g.target.Seconds()))
}

// noteRate lowers the capacity only while a queue stands. Blocks that leave none show the load, however slow they are.
func (g *gauge) noteRate(ran int, interval time.Duration, overloaded bool) {
	g.committed.add(ran, interval, max(halfLife, 2*g.usual))
	g.load.add(ran, interval, remembered)
	known := g.leftBehind > standingBlocks && g.full.seconds >= 2*halfLife.Seconds()
	if g.leftBehind == 0 {
		g.full = average{}
	} else {
		g.full.add(ran, interval, max(fullLife, 4*g.usual))
	}
	switch full := g.full.perSecond(); {
	case g.isStanding() && g.full.seconds < halfLife.Seconds(): // too soon to tell
	case known && !overloaded: // a lost round or two do not end a peak
		g.capacity = min(mostPeak*full, full+(g.capacity-full)*faded(interval, fullLife))
	case g.isStanding():
		g.capacity = full
	case !overloaded:
		g.capacity = g.untried + (g.capacity-g.untried)*faded(interval, remembered)
	}
	g.capacity = max(g.capacity, g.committed.perSecond())
}

type average struct{ sum, seconds float64 }

func (a *average) add(amount int, interval, halfLife time.Duration) {
	kept := faded(interval, halfLife)
	a.sum, a.seconds = kept*a.sum+float64(amount), kept*a.seconds+interval.Seconds()
}

func (a *average) perSecond() float64 { return a.sum / max(a.seconds, 0.001) }

func faded(after, halfLife time.Duration) float64 {
	return math.Exp2(-after.Seconds() / halfLife.Seconds())
}

func (g *gauge) noteInterval(interval time.Duration) {
	const kept = 7
	g.intervals = append(g.intervals[max(0, len(g.intervals)-kept+1):], min(max(interval, time.Millisecond), longestBlock))
	g.usual = slices.Sorted(slices.Values(g.intervals))[(len(g.intervals)-1)/2]
	g.target = max(leastTarget, time.Duration(targetBlocks*float64(g.usual)))
}
