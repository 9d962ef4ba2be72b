package fastexec

import (
	"context"
	"slices"
	"sync"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/server"
	servertypes "github.com/cosmos/cosmos-sdk/server/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	"github.com/spf13/cast"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/node/internal/mempool/typed"
)

// Ordinary executes payments, and admits them to the pool, without the SDK. It reads them and writes their events on all cores, applies
// them in order on integers, and writes each account and balance once for a run of them. State, results, events and gas come out as the SDK's would.
//
// It does nothing unless the bank has no send restrictions, and the ante handler is the one that [Ante] returns.
// It follows the SDK step by step, and tests hold it to each release that the library supports. On any doubt it leaves the work to the SDK.
//
// It is off unless an application installs it, because it repeats the SDK's logic, and any difference would fork the chain.
// In the benchmark it executes a payment in 18 to 25 µs of CPU, where BaseApp takes about 300 with its signature.
// Install it if executing payments is what limits the chain. See journal/typed-execution.md.
type Ordinary struct {
	codec            codec.Codec
	authKey, bankKey storetypes.StoreKey
	collector        typed.Address
	collectorName    func() string

	payments          []Payment
	uncheckedPayments bool
}

// NewOrdinary takes the keys of the two stores.
func NewOrdinary(cdc codec.Codec, auth, bank storetypes.StoreKey) *Ordinary {
	collector := authtypes.NewModuleAddress(authtypes.FeeCollectorName)
	return &Ordinary{codec: cdc, authKey: auth, bankKey: bank, collector: typed.Address(collector), collectorName: sync.OnceValue(collector.String)}
}

// AddPayment says that a message of the chain's own is a payment, as the bank's MsgSend is. List it in [Ordinary.Install] too.
func (o *Ordinary) AddPayment(payment Payment) { o.payments = append(o.payments, payment) }

// ExemptPayments says that the checks that were given to [Ante] never refuse a payment. If there are
// any, the pool otherwise has to admit every transaction by the SDK's decoder and ante handler.
func (o *Ordinary) ExemptPayments() { o.uncheckedPayments = true }

// Install is called in place of the package's [Install]. A transaction that has only these messages then goes past BaseApp.
// Unless it is a single payment, their own handlers still execute them. If one fails the transaction is run again, so list only cheap messages,
// that always have a signer and never change the consensus parameters.
//
// That is not done in an application that has a post handler or a mempool, since both would expect to see the transaction.
// Nor is it if the ante handler, the pre-blocker or the decoder is wrapped afterwards, so call this last.
func (o *Ordinary) Install(app *baseapp.BaseApp, config client.TxConfig, accounts Accounts, options servertypes.AppOptions, messages ...sdk.Msg) {
	e := &express{Ordinary: o, app: app, ante: anteBehind(app.AnteHandler()), indexed: indexed{}}
	e.ahead = install(app, config, accounts)
	e.ahead.express, e.installed = e, e.hooks(app.AnteHandler(), app.PreBlocker())
	e.rules = sync.OnceValue(func() *rules { return e.findRules(messages) })
	for _, name := range cast.ToStringSlice(options.Get(server.FlagIndexEvents)) {
		e.indexed[name] = true
	}
	e.amendsInTime = cosmos.AmendBeforeSumming(app, e.amend)
	streaming := app.StreamingManager()
	streaming.ABCIListeners = slices.Concat([]storetypes.ABCIListener{e}, streaming.ABCIListeners)
	app.SetStreamingManager(streaming)
}

// Bank returns a keeper whose SendCoins takes the shortcut, for a module whose messages are left to their handlers.
func (o *Ordinary) Bank(stock bankkeeper.Keeper) bankkeeper.Keeper {
	return quickBank{stock, o, plainness(stock)}
}

type quickBank struct {
	bankkeeper.Keeper
	ordinary *Ordinary
	isPlain  func() bool
}

func (b quickBank) SendCoins(ctx context.Context, from, to sdk.AccAddress, coins sdk.Coins) error {
	const size = len(typed.Address{})
	if b.isPlain() && len(from) == size && len(to) == size && len(coins) == 1 && coins.IsValid() && b.send(sdk.UnwrapSDKContext(ctx), from, to, coins[0]) {
		return nil
	}
	return b.Keeper.SendCoins(ctx, from, to, coins)
}

// send does nothing if the gas would run out, since it matters at which step it does.
func (b quickBank) send(ctx sdk.Context, from, to sdk.AccAddress, coin sdk.Coin) bool {
	l, sent := b.ordinary.open(ctx), typed.Coin{Denom: []byte(coin.Denom)}
	if sent.Amount.SetFromBig(coin.Amount.BigIntMut()) || !l.send(typed.Address(from), typed.Address(to), &sent) || l.gas >= ctx.GasMeter().GasRemaining() {
		return false
	}
	ctx.GasMeter().ConsumeGas(l.gas, "an ordinary payment")
	l.flush()
	var emitted events
	emitted.transfer(from.String(), to.String(), coin.String())
	for _, event := range emitted.list {
		ctx.EventManager().EmitEvent(sdk.Event(event))
	}
	return true
}
