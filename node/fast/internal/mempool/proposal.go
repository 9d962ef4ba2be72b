package mempool

import (
	"math/bits"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
)

// maxMisfits ends the search of a long queue for something that the chain's limits still let in.
const maxMisfits = 100

// blockLimits is what a block may hold.
type blockLimits struct {
	// bytes and gas are the chain's limits. Gas is unlimited if it is negative.
	bytes, gas int64
	// enough is the size at which no more is added. The last transaction may take a block past it.
	enough int
}

// proposal is a block being filled.
type proposal struct {
	queue       *queue
	blockLimits blockLimits
	taken       map[*lane]uint64 // how many of each lane's entries are in the block
	unnumbered  map[*entry]bool  // those in the block that taken cannot show to be
	// size counts each transaction by its weight, and perGas is the weight of a unit of gas.
	size   int
	perGas float64
	txs    [][]byte
}

// turn is one pass over the queue.
type turn struct {
	*proposal
	limit   int  // the block's size at which it is over
	small   bool // it takes nothing bulky
	tried   map[*entry]bool
	misfits int
}

// propose fills a block, with each account's transactions in order. Classes take turns, each until the
// block is so full. Anyone can send a protocol transaction, so they cannot have it all while payments wait.
func (q *queue) propose(r blockLimits) [][]byte {
	q.proposals++
	p := &proposal{queue: q, blockLimits: r, taken: map[*lane]uint64{}, unnumbered: map[*entry]bool{}}
	if r.gas > 0 {
		p.perGas = float64(min(int64(r.enough), r.bytes)) / float64(r.gas)
	}
	p.oldestFirst(heartbeats, r.enough, false)
	p.oldestFirst(protocolTxs, r.enough/2, false)
	p.oldestFirst(unordered, r.enough/4*3, false)
	p.sharePayments(max(r.enough-p.size, r.enough/4))
	p.oldestFirst(protocolTxs, r.enough, false)
	p.oldestFirst(unordered, r.enough, false)
	return p.txs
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
		p.oldestFirst(payments, start+fit/4*3, true)
	}
	p.oldestFirst(payments, start+weight, false)
}

func (p *proposal) oldestFirst(c class, limit int, small bool) {
	t := turn{proposal: p, limit: limit, small: small, tried: map[*entry]bool{}}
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

func (t *turn) isOver() bool { return t.size >= t.limit || t.misfits > maxMisfits }

// take adds an entry, after any of its signers' that must come before it. It reports whether it did.
func (t *turn) take(e *entry) bool {
	if e == nil || e.gone || t.tried[e] || t.small && isBulky(e.tx) {
		return false
	}
	t.tried[e] = true
	for _, c := range e.claims {
		for t.nextOf(c.account) < c.sequence {
			if !t.take(t.queue.lanes[c.account].at(t.nextOf(c.account))) {
				return false
			}
		}
	}
	return t.size < t.limit && t.add(e)
}

// add puts an entry in the block, if it is each of its signers' next and the chain's limits allow.
func (t *turn) add(e *entry) bool {
	if t.unnumbered[e] || slices.ContainsFunc(e.claims, func(c claim) bool { return t.nextOf(c.account) != c.sequence }) {
		return false
	}
	size := cmttypes.ComputeProtoSizeForTxs([]cmttypes.Tx{e.tx})
	if size > t.blockLimits.bytes || t.blockLimits.gas >= 0 && e.gas > uint64(t.blockLimits.gas) {
		t.misfits++
		return false
	}
	if t.blockLimits.bytes -= size; t.blockLimits.gas >= 0 {
		t.blockLimits.gas -= int64(e.gas)
	}
	for _, c := range e.claims {
		t.taken[t.queue.lanes[c.account]]++
	}
	if len(e.claims) == 0 {
		t.unnumbered[e] = true
	}
	t.txs, t.size = append(t.txs, e.tx), t.size+t.weight(e)
	return true
}

func (p *proposal) nextOf(account string) uint64 {
	l := p.queue.lanes[account]
	return l.base + p.taken[l]
}
