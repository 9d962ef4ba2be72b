package fastexec

import (
	"cmp"
	"runtime"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/holiman/uint256"

	"example.org/changeover/node/internal/mempool/typed"
)

// checker admits payments to the pool. It does to each what a block would, as far as the ante handler goes, and drops that.
type checker struct {
	*Ordinary
	rules  *rules
	ctx    sdk.Context
	prices map[string]uint256.Int
	idle   chan *ledger // each remembers what it has read
}

// CheckerAt implements [typed.Rules].
func (e *express) CheckerAt(ctx sdk.Context) typed.Checker {
	// At height 0 the SDK takes every account's number to be 0.
	if ctx.BlockHeight() == 0 || !e.mayRun() || e.ante.checks != nil && !e.uncheckedPayments {
		return nil
	}
	prices := map[string]uint256.Int{}
	for _, price := range ctx.MinGasPrices() {
		if amount, overflow := uint256.FromBig(price.Amount.BigInt()); price.IsPositive() && !overflow {
			prices[price.Denom] = *amount
		}
	}
	return &checker{e.Ordinary, e.rules(), ctx, prices, make(chan *ledger, runtime.GOMAXPROCS(0))}
}

// Admits implements [typed.Checker].
func (c *checker) Admits(envelope *typed.Tx) (base uint64, ok bool) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile
	kind, message := c.rules.kindOf(envelope)
	if kind == nil {
		return 0, false
	}
	tx := &signedTx{Tx: *envelope, kind: kind}
	if !c.rules.readPayment(tx, message) || tx.TimeoutHeight == uint64(c.ctx.BlockHeight()) || !c.paysEnough(tx) {
		return 0, false
	}
	var l *ledger
	select {
	case l = <-c.idle:
	default:
		l = c.open(c.ctx)
		l.auth, l.bank = cmp.Or(treeUnder(l.auth), l.auth), cmp.Or(treeUnder(l.bank), l.bank)
	}
	base, accepted := l.wouldAccept(tx)
	if !accepted || !tx.IsSigned(c.ctx.ChainID(), tx.number) {
		return 0, false // without the ledger, which a stranger could otherwise fill
	}
	l.drop()
	select {
	case c.idle <- l:
	default:
	}
	return base, true
}

// paysEnough holds a fee against the node's minimum-gas-prices.
func (c *checker) paysEnough(tx *signedTx) bool {
	const whole = 1e18 // of a price
	price, listed := c.prices[string(tx.Fee.Denom)]
	paid, tooMuch := new(uint256.Int).MulOverflow(&tx.Fee.Amount, uint256.NewInt(whole))
	asked, tooDear := new(uint256.Int).MulOverflow(&price, uint256.NewInt(tx.Gas))
	return listed && !tooMuch && !tooDear && !paid.Lt(asked) || c.ctx.MinGasPrices().IsZero()
}

// wouldAccept takes the signature for granted, and notes the number for which that must be good.
func (l *ledger) wouldAccept(tx *signedTx) (base uint64, ok bool) {
	a := l.account(tx.Signer)
	if base, tx.number = a.sequence, a.number; !a.isPlain() || tx.Sequence < base || !l.denom(tx.coin.Denom).valid {
		return 0, false
	}
	l.edit(a, a.packedKey, tx.Sequence)
	earlier := typed.Coin{Denom: tx.Fee.Denom}
	if _, overflow := earlier.Amount.MulOverflow(&tx.Fee.Amount, uint256.NewInt(tx.Sequence-base)); overflow ||
		!earlier.Amount.IsZero() && !l.send(tx.Signer, l.collector, &earlier) {
		return 0, false
	}
	l.gas = 0
	return base, l.ante(tx) && l.gas <= tx.Gas
}
