package pool

import abci "github.com/cometbft/cometbft/abci/types"

// Primer returns what readies the application to simulate a transaction that follows others of its signers.
// The SDK simulates on the state that its own checks have left, and the pool leaves none there.
// That must not be called while a block is being written or committed, so the decoding is done beforehand.
func (p *Pool) Primer(tx []byte) (prime func()) {
	claims := p.ledger.claimsIn(tx)
	return func() { p.prime(claims) }
}

func (p *Pool) prime(claims []claim) {
	defer func() { _ = recover() }() // the simulation will say what is wrong
	v := p.view.Load()
	if v == nil {
		return
	}
	for _, c := range claims {
		next, before := p.leadingUpTo(v, c.account)
		for _, e := range before { // one may update a client that the next relies on
			p.ledger.pretend(p.ledger.checkState(), e.claims...)
			_, _ = p.ledger.app.CheckTx(&abci.RequestCheckTx{Tx: e.tx, Type: abci.CheckTxType_Recheck})
		}
		p.ledger.pretend(p.ledger.checkState(), claim{c.account, next})
	}
}

// leadingUpTo returns an account's next sequence, and those of its waiting protocol transactions that the application has yet to see.
func (p *Pool) leadingUpTo(v *view, account string) (next uint64, unseen []*entry) {
	base := v.sequence(account)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queue.advance([]claim{{account: account}}, []uint64{base})
	l := p.queue.lane(account, base)
	for _, e := range l.entries {
		if e.class == protocolTxs && e.primed != v.height() {
			e.primed, unseen = v.height(), append(unseen, e)
		}
	}
	return l.next(), unseen
}
