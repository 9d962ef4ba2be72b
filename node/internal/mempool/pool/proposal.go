package pool

import (
	"math/bits"
	"slices"

	"github.com/holiman/uint256"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/standard/trace"
)

const (
	// maxMisfits ends the search of a long queue for something that the chain's limits still let in.
	maxMisfits = 100
	// A heavy transaction weighs more than this part of a block.
	heavyShare = 16
	// heavyEvery is how many blocks there are for each that begins with a heavy transaction, if one has waited as many.
	heavyEvery = 4
)

// blockLimits is what a block may hold.
type blockLimits struct {
	// bytes and gas are the chain's limits. Gas is unlimited if it is negative.
	bytes, gas int64
	// enough is the size at which no more is added. The last transaction may take a block past it.
	enough int
	// height is that of the last block.
	height int64
	// funds are what an account may spend after that block.
	funds func(purse) uint256.Int
}

// isHeavy reports whether block after block may pass an entry over: it asks for much of what the chain allows, or is larger than
// proposers with CometBFT's default take. The node's own limit does not count, since the last transaction may take a block past that.
func (r blockLimits) isHeavy(e *entry) bool {
	return len(e.tx) > stockTxBytes || r.bytes > 0 && int64(len(e.tx)) > r.bytes/heavyShare || r.gas > 0 && e.gas > uint64(r.gas/heavyShare)
}

// proposal is a block being filled.
type proposal struct {
	queue       *queue
	blockLimits blockLimits
	// size counts each transaction by its weight, and perGas is the weight of a unit of gas.
	size   int
	perGas float64
	chosen []*entry
	// left has each class's entries, from about the first that has not been chosen.
	left [classes][]*entry
	// spent is what so many of the chosen take. They are counted only once an entry would go out of its turn.
	spent   debts
	counted int
}

// takes says what a turn may add while it is short of its limit.
type takes int

const (
	anything takes = iota
	// byAge takes anything, and whatever must come before it, of any class.
	byAge
	nothingBulky
	// whatFits does not go past the limit.
	whatFits
)

// turn is one pass over the queue.
type turn struct {
	*proposal
	limit   int // the block's size at which it is over
	takes   takes
	pass    uint64
	misfits int
	unpaid  int // the weight of those that it has asked about again, in vain
}

// propose chooses a block's transactions. Classes take turns, each until the block is so full.
// Anyone can send a protocol transaction, so they cannot have it all while payments wait.
func (q *queue) propose(r blockLimits) [][]byte {
	q.proposals++
	r.enough = int(min(int64(r.enough), r.bytes))
	p := &proposal{queue: q, blockLimits: r, left: q.arrived, spent: debts{}}
	if r.gas > 0 {
		p.perGas = float64(r.enough) / float64(r.gas)
	}
	p.heavyFirst()
	p.oldestFirst(heartbeats, p.size+r.enough, anything)
	p.oldestFirst(protocolTxs, r.enough/2, whatFits)
	p.oldestFirst(unordered, r.enough/4*3, whatFits)
	p.sharePayments(max(r.enough-p.size, r.enough/4))
	p.oldestFirst(protocolTxs, r.enough, byAge)
	p.oldestFirst(unordered, r.enough, byAge)
	return p.inOrder()
}

// inOrder lists what was chosen: heartbeats, and then the rest as they arrived, since one may spend what an earlier one pays.
func (p *proposal) inOrder() (txs [][]byte) {
	slices.SortFunc(p.chosen, byArrival)
	for _, isHeartbeat := range []bool{true, false} {
		for _, e := range p.chosen {
			if (e.class == heartbeats) == isHeartbeat {
				txs = append(txs, e.tx)
				trace.Tx(trace.Pooled, e.id, e.pooled)
			}
		}
	}
	return txs
}

// heavyFirst now and then begins a block with the heavy transaction that has waited longest, of each class in turn. It may fit
// no block that has anything else. Then it would never pay, and nor would all that holds room in the pool behind it.
//
// A validator may propose only at such heights, and be the only one that takes heartbeats. So while those wait, it does not do this twice running.
func (p *proposal) heavyFirst() {
	const kinds = int64(classes - protocolTxs)
	height, t := p.blockLimits.height, turn{proposal: p}
	heartbeatsTurn := p.queue.beganHeavy && p.queue.held[heartbeats].count > 0
	p.queue.beganHeavy = false
	if height%heavyEvery != 0 || heartbeatsTurn {
		return
	}
	for i := range kinds {
		for _, e := range p.queue.arrived[protocolTxs+class((height/heavyEvery+i)%kinds)] {
			if height-e.height < heavyEvery {
				break
			}
			if !e.gone && p.weight(e) > p.blockLimits.enough/heavyShare && t.add(e) {
				p.queue.beganHeavy = true
				return
			}
		}
	}
}

// weight is a transaction's bytes or, if that is more, its gas as the same share of a block.
func (p *proposal) weight(e *entry) int {
	return max(len(e.tx), int(min(p.perGas*float64(e.gas), float64(p.blockLimits.enough))))
}

// paymentsExceed reports whether those that wait weigh more than so much.
func (p *proposal) paymentsExceed(weight int) bool {
	for _, e := range p.queue.arrived[payments] {
		if e.gone {
			continue
		}
		if weight -= p.weight(e); weight < 0 {
			return true
		}
	}
	return false
}

// sharePayments gives payments so much weight. If more wait, half go to the accounts that ask least, so
// that a flood holds up only itself. The rest go by age, so that a busy account is not left to the
// end of a backlog; and a quarter go by age alone, so that nothing waits for ever.
func (p *proposal) sharePayments(weight int) {
	start, fit := p.size, int(min(int64(weight), p.blockLimits.bytes))
	if p.paymentsExceed(fit) {
		p.lightestFirst(start + fit/2)
		p.oldestFirst(payments, start+fit/4*3, nothingBulky)
	}
	p.oldestFirst(payments, start+weight, byAge)
}

func (p *proposal) oldestFirst(c class, limit int, what takes) {
	p.queue.passes++
	t := turn{proposal: p, limit: limit, takes: what, pass: p.queue.passes}
	for _, e := range p.queue.arrived[c] {
		if t.isOver() {
			return
		}
		t.take(e)
	}
}

// lightestFirst ranks each payment by the weight that its account would have had, to within a factor of two.
func (p *proposal) lightestFirst(limit int) {
	var ranks [bits.UintSize][]*entry
	for _, first := range p.queue.arrived[payments] {
		if first.gone || first.lane.ranked == p.queue.proposals {
			continue
		}
		first.lane.ranked = p.queue.proposals
		weight := 0
		for _, e := range first.lane.entries {
			if weight += p.weight(e); weight > limit {
				break
			}
			rank := bits.Len(uint(weight))
			ranks[rank] = append(ranks[rank], e)
		}
	}
	t := turn{proposal: p, limit: limit}
	for _, rank := range ranks {
		for _, e := range rank {
			if p.size+p.weight(e) > limit || t.isOver() {
				return
			}
			if e.class == payments {
				t.add(e)
			}
		}
	}
}

func (t *turn) isOver() bool {
	return t.size >= t.limit || t.misfits > maxMisfits
}

// take adds an entry, after any of its signers' that must come before it. It reports whether it did.
func (t *turn) take(e *entry) bool {
	if e == nil || e.gone || e.triedBy == t.pass || t.takes == nothingBulky && isBulky(e.tx) {
		return false
	}
	e.triedBy = t.pass
	for signer, c := range e.claims {
		for l := t.queue.laneOf(e, signer); t.nextOf(l) < c.sequence; {
			if !t.take(l.at(t.nextOf(l))) {
				return false
			}
		}
	}
	return t.size < t.limit && (t.takes != whatFits || t.size+t.weight(e) <= t.limit) && t.add(e)
}

// add is the only way into the block. An entry must be each of its signers' next, be in its turn or paid for, and fit the chain's limits.
func (t *turn) add(e *entry) bool {
	this := t.queue.proposals
	if e.takenBy == this || e.after != nil && !e.after.gone && e.after.takenBy != this {
		return false
	}
	for signer, c := range e.claims {
		if t.nextOf(t.queue.laneOf(e, signer)) != c.sequence {
			return false
		}
	}
	if !t.fits(e) || !t.mayGo(e) || !t.fits(e) { // what came before it may have taken the room
		return false
	}
	if t.blockLimits.bytes -= int64(sizeInBlock(len(e.tx))); t.blockLimits.gas >= 0 {
		t.blockLimits.gas -= int64(e.gas)
	}
	for signer, c := range e.claims {
		l := t.queue.laneOf(e, signer)
		l.taken, l.takenBy = c.sequence+1-l.base, this
	}
	e.takenBy = this
	t.chosen, t.size = append(t.chosen, e), t.size+t.weight(e)
	return true
}

func (t *turn) fits(e *entry) bool {
	if int64(sizeInBlock(len(e.tx))) > t.blockLimits.bytes || t.blockLimits.gas >= 0 && e.gas > uint64(t.blockLimits.gas) {
		t.misfits++
		return false
	}
	return true
}

func (p *proposal) nextOf(l *lane) uint64 {
	if l.takenBy != p.queue.proposals {
		return l.base
	}
	return l.base + l.taken
}

// sizeInBlock counts a transaction's tag and length too.
func sizeInBlock(bytes int) int { return protowire.SizeTag(1) + protowire.SizeBytes(bytes) }
