package pool

import (
	"bytes"
	"errors"
	"slices"

	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/typed"
)

// admitTyped admits a plain payment with neither the SDK's decoder nor its ante handler, if the application has vouched for
// that. If it has not judged the transaction, a full check must.
func (p *Pool) admitTyped(in incoming, from origin) (judged bool, _ error) {
	if p.app != nil || from == asQuestion {
		return false, nil
	}
	tx, ok := typed.Parse(in.tx)
	if !ok {
		return false, nil
	}
	v, e := p.view.Load(), in.entry(payments)
	e.claims, e.gas, e.typed, e.height = []claim{{string(tx.Signer[:]), tx.Sequence}}, tx.Gas, true, v.height()
	if err := p.refuseUnverified(e, v, from); err != nil {
		return true, err
	}
	base, ok := v.admits(&tx)
	if !ok {
		return false, nil
	}
	err := p.place(e, v, []uint64{base}, from, true)
	if err == nil {
		p.peers.spread(e)
	}
	return true, err
}

// refuseUnverified spares the signature's check if a payment is ahead of its account's others here, or those have all the room that they may.
func (p *Pool) refuseUnverified(e *entry, v *view, from origin) error {
	p.mu.Lock()
	l := p.queue.lanes[e.claims[0].account]
	// Only a typed payment shows that, in this application, a key signs for no account but its own.
	doubtful := l != nil && len(l.entries) > 0 && l.entries[0].typed && (l.next() < e.claims[0].sequence || len(l.entries) > longLine)
	p.mu.Unlock()
	if doubtful {
		if err := p.place(e, v, v.sequences(e.claims), from, false); errors.Is(err, mempool.ErrAhead) || errors.Is(err, mempool.ErrFull) {
			return err
		}
	}
	return nil
}

func (v *view) admits(tx *typed.Tx) (base uint64, ok bool) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	return v.typed().Admits(tx)
}

// stillAdmits is true if an entry plainly needs no recheck.
func (v *view) stillAdmits(e *entry) bool {
	tx, ok := typed.Parse(e.tx)
	if ok {
		_, ok = v.admits(&tx)
	}
	return ok
}

// chargeTyped comes before the full check of a payment that is like the typed one before it, and so may have been doubted for
// what their fees come to. The slot, which is locked, is then charged those since the last block, as if it had checked them.
func (p *Pool) chargeTyped(d *checkSlot, e *entry) {
	if p.app != nil || e.class != payments {
		return
	}
	height := d.view.height()
	p.mu.Lock()
	l := p.queue.lane(e.claims[0].account, 0)
	var owing []*entry
	for earlier := l.at(e.claims[0].sequence - 1); earlier != nil && earlier.typed && earlier.height == height && earlier.checked < height; {
		if len(owing) == 0 && !bytes.Equal(onlyMessageURL(earlier.tx), onlyMessageURL(e.tx)) {
			break
		}
		owing, earlier = append(owing, earlier), l.at(earlier.claims[0].sequence-1)
	}
	p.mu.Unlock()
	for _, earlier := range slices.Backward(owing) {
		earlier.checked = height
		_ = d.view.recheck(d.branch, earlier) // if it cannot pay, its block will say so
	}
}

// onlyMessageURL is nil unless a transaction is plain, and has one message.
func onlyMessageURL(encoded []byte) (only []byte) {
	tx, _ := typed.Parse(encoded)
	for url := range tx.Messages() {
		if only != nil {
			return nil
		}
		only = url
	}
	return only
}
