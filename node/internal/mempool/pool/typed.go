package pool

import (
	"bytes"
	"errors"
	"slices"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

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
	if p.mayFollowOtherFee(e.claims[0], &tx.Fee) {
		return false, nil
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

// mayFollowOtherFee reports whether an earlier transaction of the account may pay another fee than this, which a [typed.Checker] takes
// each of them to pay. A lower one matters too, since a larger balance can cost more gas.
// One that is typed has passed this test, and so speaks for those before it.
func (p *Pool) mayFollowOtherFee(c claim, fee *typed.Coin) bool {
	var before *entry
	p.mu.Lock()
	if l := p.queue.lanes[c.account]; l != nil {
		before = l.at(c.sequence - 1)
	}
	p.mu.Unlock()
	if before == nil {
		return false
	}
	earlier, ok := typed.Parse(before.tx)
	return !ok || !before.typed || !bytes.Equal(earlier.Fee.Denom, fee.Denom) || !earlier.Fee.Amount.Eq(&fee.Amount)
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

// tryAfterTyped is [view.try] on a slot, which is locked. That has not seen the account's typed payments since the last block.
// It is shown them only if they may matter: the transaction fails without them, as for want of the key that they bring,
// or it is of their kind, and so may have been doubted for what the fees come to.
func (p *Pool) tryAfterTyped(d *checkSlot, e *entry, tx sdk.Tx) (storetypes.CacheMultiStore, error) {
	attempt, err := d.view.try(d.branch, e, tx, inFull)
	unseen := p.typedBefore(e, d.view.height())
	if len(unseen) == 0 || err == nil && !bytes.Equal(onlyMessageURL(unseen[0].tx), onlyMessageURL(e.tx)) {
		return attempt, err
	}
	for _, earlier := range slices.Backward(unseen) {
		earlier.checked = d.view.height()
		_ = d.view.recheck(d.branch, earlier) // if it cannot pay, its block will say so
	}
	return d.view.try(d.branch, e, tx, inFull)
}

// typedBefore returns the latest first.
func (p *Pool) typedBefore(e *entry, height int64) (unseen []*entry) {
	if p.app != nil || e.class != payments {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.queue.lane(e.claims[0].account, 0)
	for {
		if e = l.at(e.claims[0].sequence - 1); e == nil || !e.typed || e.height != height || e.checked == height {
			return unseen
		}
		unseen = append(unseen, e)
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
