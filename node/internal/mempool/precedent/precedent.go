// Package precedent spares a mempool's checks the costly end of the SDK's ante handler, which takes the fee, verifies the signature and
// counts the sequence. The application's own decorators still run, before and after it, and find the same state, gas and events.
//
// For a plain transaction of a plain account, that part changes three values, which are simple to work out. All else that it
// does depends only on their sizes. So the SDK checks the first transaction of each shape, and later ones follow that precedent.
// Every refusal is the SDK's own, and no block or simulation is touched. See journal/checks-by-precedent.md.
package precedent

import (
	"bytes"
	"slices"
	"sync"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/mempool/signed"
)

// shapesKept is far more than honest traffic has.
const shapesKept = 4096

// Install changes an application's ante handler, which is not yet in use, if that has the SDK's own decorators and keepers for this part.
// It comes before [signed.VerifyOnce].
func Install(app *baseapp.BaseApp, handler sdk.AnteHandler) bool {
	if app == nil {
		return false
	}
	accounts, balances := signed.AccountsKey(app), signed.StoreKey(app, banktypes.StoreKey)
	return accounts != nil && balances != nil && cosmos.WrapCharging(signed.Within(handler), func(stock cosmos.Charging) sdk.AnteDecorator {
		return &decorator{Charging: stock, accounts: accounts, balances: balances, known: map[shape]*precedent{}}
	})
}

type decorator struct {
	cosmos.Charging
	accounts, balances storetypes.StoreKey

	mu sync.Mutex
	// known has nil for a shape with which the SDK did not do as was foreseen.
	known map[shape]*precedent
}

// A precedent is what the SDK made of one transaction.
type precedent struct {
	gas    storetypes.Gas
	events sdk.Events
	words  words
}

func (d *decorator) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	if simulate || !ctx.IsCheckTx() {
		return d.First.AnteHandle(ctx, tx, simulate, next)
	}
	c, foreseen := d.foresee(&ctx, tx)
	if !foreseen {
		return d.First.AnteHandle(ctx, tx, false, next)
	}
	d.mu.Lock()
	earlier, met := d.known[c.shape]
	d.mu.Unlock()
	switch {
	case !met:
		return d.learn(ctx, tx, &c)
	case earlier == nil || ctx.GasMeter().GasRemaining() < earlier.gas:
		return d.First.AnteHandle(ctx, tx, false, next)
	}
	for _, w := range c.writes {
		w.store.Set(w.key, w.value)
	}
	ctx.GasMeter().ConsumeGas(earlier.gas, "ante handler")
	ctx.EventManager().EmitEvents(earlier.eventsWith(&c.words))
	return d.After(ctx.WithPriority(c.priority), tx, false)
}

func (d *decorator) learn(ctx sdk.Context, tx sdk.Tx, c *charge) (sdk.Context, error) {
	gas, events := ctx.GasMeter().GasConsumed(), len(ctx.EventManager().Events())
	ctx, err := d.First.AnteHandle(ctx, tx, false, d.Others)
	if err != nil {
		return ctx, err
	}
	var learnt *precedent
	if !slices.ContainsFunc(c.writes, func(w write) bool { return !bytes.Equal(w.store.Get(w.key), w.value) }) {
		learnt = &precedent{ctx.GasMeter().GasConsumed() - gas, ctx.EventManager().Events()[events:], c.words}
		learnt.events = learnt.eventsWith(&c.words) // a copy, which no decorator can change
	}
	d.mu.Lock()
	if len(d.known) >= shapesKept {
		clear(d.known)
	}
	d.known[c.shape] = learnt
	d.mu.Unlock()
	return d.After(ctx, tx, false)
}

// eventsWith returns the precedent's events, as they are for another transaction.
func (p *precedent) eventsWith(other *words) sdk.Events {
	events := slices.Clone(p.events)
	for i := range events {
		attributes := slices.Clone(events[i].Attributes)
		for j := range attributes {
			if word := slices.Index(p.words[:], attributes[j].Value); word >= 0 {
				attributes[j].Value = other[word]
			}
		}
		events[i].Attributes = attributes
	}
	return events
}
