package pool

import cmttypes "github.com/cometbft/cometbft/types"

// turns is the order in which classes fill a block, each until it is so many quarters full.
// Anyone can send a duty, so they cannot have it all while payments wait.
var turns = []struct {
	class    class
	quarters int
}{{heartbeats, 4}, {duties, 2}, {unordered, 3}, {payments, 4}, {duties, 4}, {unordered, 4}}

// maxMisfits ends the search of a long queue for something that the chain's limits still let in.
const maxMisfits = 100

// room is what a block may hold.
type room struct {
	// bytes and gas are the chain's limits. Gas is unlimited if it is negative.
	bytes, gas int64
	// enough is the size at which no more is added. The last transaction may take a block past it.
	enough int
}

// proposal is a block being filled.
type proposal struct {
	queue *queue
	room  room
	// sequence returns an account's in the state. The queue's own idea of it may be out of date.
	sequence func(account string) uint64
	next     map[string]uint64
	tried    map[*entry]bool
	size     int
	misfits  int // in this turn
	txs      [][]byte
}

// propose fills a block, oldest first within each class, and each account's transactions in order.
func (q *queue) propose(r room, sequence func(account string) uint64) [][]byte {
	p := &proposal{queue: q, room: r, sequence: sequence, next: map[string]uint64{}, tried: map[*entry]bool{}}
	for _, turn := range turns {
		limit := r.enough / 4 * turn.quarters
		p.misfits = 0
		for _, e := range q.arrived[turn.class] {
			if p.size >= limit || p.misfits > maxMisfits {
				break
			}
			p.take(e, limit)
		}
	}
	return p.txs
}

// take adds an entry, after any of its signers' that must come before it. It reports whether it did.
func (p *proposal) take(e *entry, limit int) bool {
	if e == nil || e.gone || p.tried[e] {
		return false
	}
	p.tried[e] = true
	for _, c := range e.claims {
		if !p.reach(c, limit) {
			p.tried[e] = p.size < limit // if only the turn is over, a later one may take it
			return false
		}
	}
	if p.size >= limit {
		p.tried[e] = false
		return false
	}
	size := cmttypes.ComputeProtoSizeForTxs([]cmttypes.Tx{e.tx})
	if size > p.room.bytes || p.room.gas >= 0 && e.gas > uint64(p.room.gas) {
		p.misfits++
		return false
	}
	if p.room.bytes -= size; p.room.gas >= 0 {
		p.room.gas -= int64(e.gas)
	}
	for _, c := range e.claims {
		p.next[c.account]++
	}
	p.txs, p.size = append(p.txs, e.tx), p.size+len(e.tx)
	return true
}

// reach takes an account's transactions up to a claim, and reports whether the claim is then next.
func (p *proposal) reach(c claim, limit int) bool {
	if _, known := p.next[c.account]; !known {
		p.next[c.account] = p.sequence(c.account)
	}
	for p.next[c.account] < c.sequence {
		if !p.take(p.queue.lanes[c.account].entries[p.next[c.account]], limit) {
			return false
		}
	}
	return p.next[c.account] == c.sequence
}
