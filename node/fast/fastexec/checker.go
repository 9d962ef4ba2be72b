package fastexec

import (
	"bytes"
	"cmp"
	"runtime"

	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/holiman/uint256"

	"example.org/changeover/node/internal/mempool/typed"
)

// checker admits transactions to the pool. It does to each what a block would, as far as the ante handler goes, and drops that.
type checker struct {
	*express
	rules  *rules
	ctx    sdk.Context
	prices map[string]uint256.Int
	idle   chan *ledger // each remembers what it has read
}

// CheckerAt implements [typed.Rules].
func (e *express) CheckerAt(ctx sdk.Context) typed.Checker {
	// At height 0 the SDK takes every account's number to be 0.
	if ctx.BlockHeight() == 0 || !e.mayRun() || !e.decodesAsTheSDK() {
		return nil
	}
	prices := map[string]uint256.Int{}
	for _, price := range ctx.MinGasPrices() {
		if amount, overflow := uint256.FromBig(price.Amount.BigInt()); price.IsPositive() && !overflow {
			prices[price.Denom] = *amount
		}
	}
	return &checker{e, e.rules(), ctx, prices, make(chan *ledger, runtime.GOMAXPROCS(0))}
}

// Admits implements [typed.Checker].
func (c *checker) Admits(envelope *typed.Tx, decoded sdk.Tx) (_ typed.Standing, ok bool) {
	defer func() { _ = recover() }() // the state may have been pruned meanwhile, or a check has asked for it
	tx := &signedTx{Tx: *envelope}
	if !tx.Plain || tx.TimeoutHeight == uint64(c.ctx.BlockHeight()) || !c.paysEnough(tx) || decoded == nil && !c.onlyPays(tx) {
		return typed.Standing{}, false
	}
	l := c.borrow()
	standing, accepted := c.wouldAccept(l, tx)
	if !accepted || !tx.IsSigned(c.ctx.ChainID(), tx.number) {
		return standing, false // without the ledger, which a stranger could otherwise fill
	}
	gasLeft := tx.Gas - l.gas
	c.giveBack(l)
	if ok = decoded == nil || c.passesChecks(tx, decoded, gasLeft); ok && decoded != nil {
		c.admitted.keep(envelope, decoded.GetMsgs())
	}
	return standing, ok
}

func (c *checker) borrow() *ledger {
	select {
	case l := <-c.idle:
		return l
	default:
		l := c.open(c.ctx)
		l.auth, l.bank = cmp.Or(treeUnder(l.auth), l.auth), cmp.Or(treeUnder(l.bank), l.bank)
		return l
	}
}

func (c *checker) giveBack(l *ledger) {
	l.drop()
	select {
	case c.idle <- l:
	default:
	}
}

// onlyPays reports whether each message is a payment by the signer, which needs neither the SDK's decoder nor the application's checks.
func (c *checker) onlyPays(tx *signedTx) bool {
	for url, message := range tx.Messages() {
		if tx.kind = c.rules.kinds[string(url)]; tx.kind == nil || !c.rules.readPayment(tx, message) {
			return false
		}
		if !bytes.Equal(tx.coin.Denom, tx.Fee.Denom) && !isValidDenom(tx.coin.Denom) { // the fee's is validated later
			return false
		}
	}
	return c.ante.checks == nil || c.uncheckedPayments
}

// passesChecks gives those that follow the SDK's handler no store. If they need none, they cannot depend on earlier transactions either.
func (c *checker) passesChecks(tx *signedTx, decoded sdk.Tx, gas uint64) bool {
	if c.ante.checks == nil {
		return true
	}
	ctx := c.ctx.WithMultiStore(nil).WithTxBytes(tx.Bytes).WithPriority(priority(&tx.Tx)).
		WithGasMeter(storetypes.NewGasMeter(gas)).WithEventManager(sdk.NewEventManager())
	_, err := c.ante.checks(ctx, decoded, false)
	return err == nil
}

// paysEnough holds a fee against the node's minimum-gas-prices.
func (c *checker) paysEnough(tx *signedTx) bool {
	const whole = 1e18 // of a price
	price, listed := c.prices[string(tx.Fee.Denom)]
	paid, tooMuch := new(uint256.Int).MulOverflow(&tx.Fee.Amount, uint256.NewInt(whole))
	asked, tooDear := new(uint256.Int).MulOverflow(&price, uint256.NewInt(tx.Gas))
	return listed && !tooMuch && !tooDear && !paid.Lt(asked) || c.ctx.MinGasPrices().IsZero()
}

// longestAmount is how many digits a balance can have.
const longestAmount = 78

// wouldAccept takes the signature for granted, and notes the number for which that must be good.
//
// It charges the fee to the whole balance, which costs the most gas. But earlier fees can lengthen the collector's.
func (c *checker) wouldAccept(l *ledger, tx *signedTx) (s typed.Standing, ok bool) {
	a := l.account(tx.Signer)
	owner, isSpelt := c.rules.spelling.read(a.name)
	if s.Sequence, tx.number, tx.name = a.sequence, a.number, a.name; !isSpelt || owner != tx.Signer || tx.Sequence < s.Sequence || !tx.paysOwnFee() {
		return s, false
	}
	if !tx.Fee.Amount.IsZero() {
		b := l.getBalance(tx.Signer, l.denom(tx.Fee.Denom))
		if b == nil {
			return s, false
		}
		s.Funds = b.amount
	}
	l.edit(a, a.packedKey, tx.Sequence)
	if l.gas = 0; tx.Sequence > s.Sequence && !tx.Fee.Amount.IsZero() {
		l.charge(l.prices.ReadCostPerByte+l.prices.WriteCostPerByte, longestAmount)
	}
	return s, l.ante(tx) && l.gas <= tx.Gas
}
