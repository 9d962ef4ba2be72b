package fastexec

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/telemetry"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/node/internal/mempool/typed"
)

// ledger holds accounts and balances as integers, above the stores of a context, for a run of transactions.
// Each of those ends in keep or drop. The run ends in flush, before which nothing else may use the stores, and after which the ledger is spent.
type ledger struct {
	*Ordinary
	ctx        sdk.Context
	auth, bank storetypes.KVStore // neither charges gas
	prices     storetypes.GasConfig

	accounts map[typed.Address]*account
	balances map[holding]*balance
	denoms   map[string]*denom
	terms    *terms // nil until they are needed

	// What the transaction in hand has done.
	gas     uint64
	signers []former[account]
	amounts []former[balance]
	writes  []write                    // to other stores, which get them when it is kept
	opening storetypes.CacheMultiStore // has the account that it has opened, if any
}

// former is what something was before it was changed.
type former[T any] struct {
	place *T
	value T
}

func restore[T any](changes []former[T]) {
	for _, change := range slices.Backward(changes) {
		*change.place = change.value
	}
}

type write struct {
	store      storetypes.StoreKey
	key, value []byte
}

func (o *Ordinary) open(ctx sdk.Context) *ledger {
	stores := ctx.MultiStore()
	return &ledger{
		Ordinary: o, ctx: ctx, auth: stores.GetKVStore(o.authKey), bank: stores.GetKVStore(o.bankKey), prices: ctx.KVGasConfig(),
		accounts: map[typed.Address]*account{}, balances: map[holding]*balance{}, denoms: map[string]*denom{},
	}
}

// keep ends a transaction that has succeeded.
func (l *ledger) keep() {
	for _, w := range l.writes {
		l.ctx.MultiStore().GetKVStore(w.store).Set(w.key, w.value)
	}
	if l.opening != nil {
		l.opening.Write()
		telemetry.IncrCounter(1, "new", "account")
	}
	l.forget()
}

// drop ends a transaction, of which no trace is left.
func (l *ledger) drop() {
	restore(l.signers)
	restore(l.amounts)
	l.forget()
}

func (l *ledger) forget() {
	l.gas, l.signers, l.amounts, l.writes, l.opening = 0, l.signers[:0], l.amounts[:0], l.writes[:0], nil
}

// flush writes each key that the SDK would have, even if its value is as it was, since that changes a tree's hash.
// The order is of no account: the stores are caches, which sort their writes.
func (l *ledger) flush() {
	for _, a := range l.accounts {
		if a.written {
			a.store(l.auth)
		}
	}
	for h, b := range l.balances {
		if b.written {
			b.store(l.bank, h.owner)
		}
	}
}

// charge stops at the most that gas can be, which no transaction has room for.
func (l *ledger) charge(price uint64, count int) {
	over, cost := bits.Mul64(price, uint64(count))
	sum, carry := bits.Add64(l.gas, cost, 0)
	if l.gas = sum; over|carry > 0 {
		l.gas = math.MaxUint64
	}
}

// chargeReads takes the size of a key and its value together, as chargeWrite does.
func (l *ledger) chargeReads(times, size int) {
	l.charge(l.prices.ReadCostFlat, times)
	l.charge(l.prices.ReadCostPerByte, times*size)
}

func (l *ledger) chargeWrite(size int) {
	l.charge(l.prices.WriteCostFlat, 1)
	l.charge(l.prices.WriteCostPerByte, size)
}

// Get implements [Stores].
func (l *ledger) Get(store storetypes.StoreKey, key []byte) []byte {
	value := l.ctx.MultiStore().GetKVStore(l.other(store)).Get(key)
	for _, w := range l.writes {
		if w.store == store && bytes.Equal(w.key, key) {
			value = w.value
		}
	}
	l.chargeReads(1, len(key)+len(value))
	return value
}

// Set implements [Stores].
func (l *ledger) Set(store storetypes.StoreKey, key, value []byte) {
	storetypes.AssertValidKey(key)
	storetypes.AssertValidValue(value)
	l.chargeWrite(len(key) + len(value))
	l.writes = append(l.writes, write{l.other(store), key, value})
}

// other leaves the transaction to the SDK, by a panic, if a store is one whose latest values are in the ledger.
func (l *ledger) other(store storetypes.StoreKey) storetypes.StoreKey {
	if store == l.authKey || store == l.bankKey {
		panic("a Payment's Then may not use the stores of x/auth and x/bank")
	}
	return store
}
