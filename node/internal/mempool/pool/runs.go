package pool

import (
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
)

// runBytes is some thirty payments, which keep the application's lock for a few milliseconds.
const runBytes = 12 << 10

// checkRun is [Reactor.checkNext] for a listed peer of a pool that takes turns. With a turn for each transaction, clients would get more than the peer.
// A proposer would then lack what others had taken, and they would all have to check that again after its block.
func (r *Reactor) checkRun(p *peer) bool {
	var run []inboxTx
	var txs []incoming
	r.mu.Lock()
	for bytes := 0; bytes < runBytes; {
		l, ok := p.inbox.next()
		if !ok {
			break
		}
		run, txs, bytes = append(run, l), append(txs, incoming{id: l.id, tx: l.tx, told: l.told}), bytes+l.size()
	}
	r.mu.Unlock()
	began := time.Now()
	verdicts, faults := r.pool.hearRun(txs), 0
	r.mu.Lock()
	for i, l := range run {
		if r.file(p, &p.inbox, l, verdicts[i]); isFault(verdicts[i]) {
			faults++
		}
	}
	if r.mu.Unlock(); faults > 0 {
		r.punish(p, time.Since(began)*time.Duration(faults)/time.Duration(len(run)))
	}
	return len(run) > 0
}

// hearRun is [Pool.hear] for each, in full and in one turn. None is a heartbeat.
func (p *Pool) hearRun(txs []incoming) []error {
	entries, decoded, verdicts := make([]*entry, len(txs)), make([]sdk.Tx, len(txs)), make([]error, len(txs))
	var read []int
	for i, in := range txs {
		if verdicts[i] = p.screenHeard(in); verdicts[i] != nil {
			continue
		}
		if entries[i], decoded[i], verdicts[i] = p.read(in, fromPeer); verdicts[i] == nil {
			p.verify(entries[i])
			read = append(read, i)
		}
	}
	if len(read) == 0 {
		return verdicts
	}
	d := p.slotOf(payments, "")
	unlock := p.lock(d)
	for _, i := range read {
		verdicts[i] = p.checkIn(d, entries[i], decoded[i], fromPeer)
	}
	unlock()
	for _, i := range read {
		if verdicts[i] == nil {
			p.peers.spread(entries[i])
		}
	}
	return verdicts
}
