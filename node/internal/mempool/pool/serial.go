package pool

import (
	"errors"
	"hash/maphash"
	"slices"
	"strings"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/wait"
	"example.org/changeover/node/internal/mempool/turns"
	"example.org/changeover/x/changeover/types"
)

const (
	// longestRecheck is how long the recheck after a block keeps the application's lock at a time.
	// It then rests: a proposal and a new transaction recheck what they need, and behind a backlog all of it would take longer than a block.
	longestRecheck, recheckRest = 5 * time.Millisecond, 100 * time.Millisecond
	// refills is how many times a proposal is filled again, after the recheck has dropped some of it.
	refills = 3
)

// TakeTurns has a pool, which must not be in use yet, treat the application as CometBFT's mempool would. It calls that only under
// its lock, and checks each transaction on the effects of all that wait. If recheck is set, it does so again after each block.
// decode must be safe to call without the lock.
func (p *Pool) TakeTurns(app *turns.App, decode sdk.TxDecoder, recheck bool) {
	p.app, p.ledger.decode, p.rechecks = app, decode, recheck
	p.decodesInTurn = !cosmos.DecodesAs(p.ledger.app, decode)
	if !p.decodesInTurn {
		p.blockDecoder = newBlockDecoder(p.ledger.app)
	}
}

// decode takes the application's lock only for code that might need it: a decoder that clients do not have, or a message's own check.
func (p *Pool) decode(in incoming) (e *entry, tx sdk.Tx, validated bool, err error) {
	var unlock func()
	turn := func() {
		if p.app != nil && unlock == nil {
			c := payments
			if types.IsHeartbeatTx(in.tx) {
				c = heartbeats
			}
			unlock = p.lock(p.slotOf(c, ""))
		}
	}
	if p.decodesInTurn {
		turn()
	} else if p.blockDecoder != nil {
		if e, tx, err = p.ledger.read(in, nil); err == nil {
			return e, tx, false, nil
		}
	}
	e, tx, err = p.ledger.read(in, turn)
	if unlock != nil {
		unlock()
	}
	return e, tx, true, err
}

// isNearAhead reports whether a claim is a little way beyond an account's next sequence.
func (p *Pool) isNearAhead(c claim, next uint64) bool {
	return c.sequence > next && c.sequence-next < uint64(p.limits.Txs)
}

// ignoresSequences reports whether the application accepts a transaction that is not the next of its signers, as one does that
// takes a time for a nonce. Its slot is locked.
//
// To ask costs a whole check. So one that is a little ahead is taken to be early if it follows others that count up,
// or if the application has minded the sequence of one with such messages since the last block.
func (p *Pool) ignoresSequences(d *checkSlot, c *candidate) bool {
	if p.app == nil {
		return false
	}
	var kind strings.Builder
	for _, message := range c.whole.GetMsgs() {
		kind.WriteString(sdk.MsgTypeURL(message))
	}
	asIfNext, ahead, follows := &entry{tx: c.tx}, false, false
	p.mu.Lock()
	for i, claimed := range c.claims {
		l := p.queue.lane(claimed.account, c.bases[i])
		asIfNext.claims = append(asIfNext.claims, claim{claimed.account, l.next()})
		if p.isNearAhead(claimed, l.next()) {
			ahead, follows = true, follows || len(l.entries) > 0
		}
	}
	p.mu.Unlock()
	key := maphash.String(p.seed, kind.String())
	if follows || ahead && d.sequenced[key] || slices.Equal(asIfNext.claims, c.claims) {
		return false
	}
	err := d.view.check(d.branch.CacheMultiStore(), asIfNext, c.whole, inFull)
	if ahead && errors.Is(err, sdkerrors.ErrWrongSequence) {
		d.sequenced[key] = true
	}
	return err == nil
}

// recheck checks on a slot's state those entries that have not been yet, each after what its signers sent before it.
// So a transaction waits only for the recheck of its own account, and a proposal only for its own.
func (p *Pool) recheck(d *checkSlot, entries ...*entry) {
	for _, e := range entries {
		if !p.rechecks || e.checked >= d.view.height() {
			continue
		}
		p.recheckBefore(d, e)
		if e.checked = d.view.height(); p.stillWaits(d.view, e) {
			p.evictIf(d.view.recheck(d.branch, e), e)
		}
	}
}

func (p *Pool) recheckBefore(d *checkSlot, e *entry) {
	if !p.rechecks {
		return
	}
	for _, c := range e.claims {
		p.recheck(d, p.uncheckedBefore(c, d.view.height())...)
	}
}

func (p *Pool) uncheckedBefore(c claim, height int64) []*entry {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.queue.lanes[c.account]
	if l == nil || c.sequence < l.base {
		return nil
	}
	end := min(c.sequence, l.next()) - l.base
	start := end
	for start > 0 && l.entries[start-1].checked < height {
		start--
	}
	return slices.Clone(l.entries[start:end])
}

// recheckAll stops at the next block, after which it begins again with the oldest.
func (p *Pool) recheckAll() {
	if !p.rechecks {
		return
	}
	d, v := p.slotOf(payments, ""), p.view.Load()
	for entries := p.oldest(payments, -1); len(entries) > 0 && p.view.Load() == v; {
		unlock := p.lock(d)
		p.refresh(d, payments)
		for began := time.Now(); len(entries) > 0 && time.Since(began) < longestRecheck; entries = entries[1:] {
			p.recheck(d, entries[0])
		}
		if unlock(); len(entries) == 0 {
			return
		}
		select {
		case <-time.After(recheckRest):
		case <-p.committed:
			defer wait.Ring(p.committed)
		}
	}
}

// recheckProposal returns what fill does, with nothing that fails its recheck. The caller has the application's lock.
func (p *Pool) recheckProposal(fill func() [][]byte) [][]byte {
	if !p.rechecks {
		return fill()
	}
	d := p.slotOf(payments, "")
	p.refresh(p.slotOf(heartbeats, ""), heartbeats)
	p.refresh(d, payments)
	for round := 0; ; round++ {
		txs := fill()
		offered := len(txs)
		txs = slices.DeleteFunc(txs, func(tx []byte) bool {
			id := IDOf(tx)
			if e := p.get(id); e != nil && e.class != heartbeats {
				p.recheck(d, e)
			}
			return p.get(id) == nil
		})
		if len(txs) == offered || round == refills {
			return txs
		}
	}
}
