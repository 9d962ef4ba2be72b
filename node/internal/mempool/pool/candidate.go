package pool

import (
	"bytes"
	"slices"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	"github.com/holiman/uint256"

	"example.org/changeover/node/internal/copies"
	"example.org/changeover/node/internal/mempool"
	"example.org/changeover/node/internal/mempool/typed"
)

// A candidate is a transaction that has been read, and has had every check that needs neither a lock nor its turn.
type candidate struct {
	*entry
	from origin
	// vouched needs no ante handler: only its sequence, the funds for its fee, and room. Any other has been decoded.
	vouched bool
	whole   sdk.Tx
	// validated is set once its messages' own checks have passed.
	validated bool
	// mayQueue is set if it may be checked in another's time: that is cheap, and only its signer can have made it. Or a listed peer has sent it.
	mayQueue bool

	// These are its signers' sequences, and the balances that pay its fees, in the view that it has seen.
	seen  *view
	bases []uint64
	funds []uint256.Int

	// The rest is for one that is left with the pool, to wait for its turn or for the application.

	rank    time.Time  // the oldest is checked first
	awaits  claim      // if it is early
	lacked  time.Time  // when the peers were last asked for its predecessor
	slot    *checkSlot // in whose line it has been
	lobby   *lobby     // nil for a client's, which waits with its request
	verdict error
	// tell is given the verdict, under no lock, unless the candidate has been withdrawn.
	tell func(error)
}

func claimOf(tx *typed.Tx) claim { return claim{string(tx.Signer[:]), tx.Sequence} }

// prepare does nearly all of the work of an admission. Any number may call it at once, for transactions in any order.
// It reads no more of one than it must: a payment's envelope may be enough.
func (p *Pool) prepare(in incoming, from origin, how depth) (*candidate, error) {
	if err := p.screen(in, from); err != nil {
		return nil, err
	}
	v, c := p.view.Load(), &candidate{from: from}
	envelope, ordinary := typed.Read(in.tx)
	if !ordinary && (p.limits.NoPadding || from == fromClient) && copies.IsPadded(in.tx) { // which fast nodes would never propose
		return nil, Invalid{copies.ErrPadded}
	}
	checker := p.checkerAt(v)
	mayVouch := ordinary && p.app == nil && from != asQuestion
	if mayVouch && checker != nil && c.vouch(v, checker, in, &envelope) {
		return c, nil
	}
	if mayVouch && checker == nil && how == signatures && !mempool.MayBeProtocol(in.tx) && v.isSigned(&envelope) {
		c.entry, c.vouched = in.paymentOf(&envelope), true
		return c, nil
	}
	var err error
	if c.entry, c.whole, c.validated, err = p.decode(in); err != nil {
		return nil, Invalid{err}
	}
	isSigners := ordinary && slices.Equal(c.claims, []claim{claimOf(&envelope)})
	isSpent := isSigners && p.app == nil && envelope.Sequence < v.sequence(c.claims[0].account) // as an old one's is, if it is sent again
	verified := isSigners && !isSpent && v.isSigned(&envelope)
	c.mayQueue = verified && c.class == payments && !isBulky(in.tx)
	switch {
	case verified && p.app != nil:
		v.warm(&envelope)
	case verified && mayVouch && checker != nil && c.class == payments:
		c.vouch(v, checker, in, &envelope)
	case !isSigners && mayVouch && checker == nil && from == fromPeer && v.isSigned(&envelope):
		// On trust it would get in under its key's account. A check would stop at the other's sequence, which is held against nobody.
		return nil, Invalid{sdkerrors.ErrInvalidPubKey.Wrap("it is signed by an account that its messages do not name")}
	}
	return c, nil
}

// checkerAt is nil if every transaction needs the ante handler.
func (p *Pool) checkerAt(v *view) typed.Checker {
	if p.app != nil {
		return nil
	}
	return v.typed()
}

// vouch reports whether the application's checker admits the transaction. If not, the ante handler must judge it.
func (c *candidate) vouch(v *view, checker typed.Checker, in incoming, tx *typed.Tx) bool {
	standing, ok := checker.Admits(tx, c.whole)
	if !ok {
		return false
	}
	c.entry, c.vouched, c.whole = in.paymentOf(tx), true, nil
	c.seen, c.bases = v, []uint64{standing.Sequence}
	if !tx.Fee.Amount.IsZero() {
		c.fees, c.funds = []fee{{purse{c.claims[0].account, string(tx.Fee.Denom)}, tx.Fee.Amount}}, []uint256.Int{standing.Funds}
	}
	return true
}

// paymentOf takes a transaction for one of the account whose key has signed it.
func (in incoming) paymentOf(tx *typed.Tx) *entry {
	e := in.entry(payments)
	e.claims, e.gas = []claim{claimOf(tx)}, tx.Gas
	return e
}

// look reads what its filing depends on, unless that has been done.
func (c *candidate) look(v *view) {
	if c.seen == v {
		return
	}
	c.seen, c.bases, c.funds = v, v.sequences(c.claims), c.funds[:0]
	for _, f := range c.fees {
		c.funds = append(c.funds, v.balance(f.purse))
	}
}

// isSigned reports whether a signature is that of its key's account. The ante handler then finds it remembered.
func (v *view) isSigned(tx *typed.Tx) (good bool) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	account, exists := v.signer(v.ctx.MultiStore(), string(tx.Signer[:]))
	return exists && (!account.hasKey || bytes.Equal(account.key, tx.Key)) && tx.IsSigned(v.ctx.ChainID(), account.number)
}

// stillAdmits is true if an entry plainly needs no recheck.
func (p *Pool) stillAdmits(v *view, e *entry) bool {
	checker := p.checkerAt(v)
	if checker == nil {
		return false
	}
	tx, ok := typed.Parse(e.tx)
	if ok {
		_, ok = checker.Admits(&tx, nil)
	}
	return ok
}
