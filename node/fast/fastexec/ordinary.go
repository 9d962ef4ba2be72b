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
)

// Ordinary does the two things that every payment needs, charging its fee and moving its coin, straight on the stores of x/auth
// and x/bank. The state, the events and the gas come out as the SDK's would, in half the time: it reads once what the SDK reads
// seven times, and is charged for all seven.
//
// It does nothing unless the bank has no send restrictions, and the ante handler is the one that [Ante] returns.
// It follows SDK 0.53 step by step, and a test holds it to the version in go.mod. On any doubt it leaves the work to the SDK.
//
// It is off unless an application installs it, because it repeats the SDK's logic, and any difference would fork the chain.
// In the benchmark it took a payment from 172 µs to 109, and going past BaseApp later took one from 116-136 µs to 89-95.
// Install it only if executing plain payments is what limits the chain. See journal/across-continents.md.
type Ordinary struct {
	codec            codec.Codec
	authKey, bankKey storetypes.StoreKey
	collector        sdk.AccAddress
	collectorName    func() string
}

// NewOrdinary takes the keys of the two stores.
func NewOrdinary(cdc codec.Codec, auth, bank storetypes.StoreKey) *Ordinary {
	collector := authtypes.NewModuleAddress(authtypes.FeeCollectorName)
	return &Ordinary{AccountCodec(cdc), auth, bank, collector, sync.OnceValue(collector.String)}
}

// Install is called in place of the package's [Install]. A transaction that has one of these messages and nothing else then goes straight
// from the shortcut for its fee to the message's own handler. If that fails it is run again, so list only cheap messages,
// that always have a signer and never change the consensus parameters.
//
// That is not done in an application that has a post handler or a mempool, since both would expect to see the transaction.
// Nor is it if the ante handler, the pre-blocker or the decoder is wrapped afterwards, so call this last.
func (o *Ordinary) Install(app *baseapp.BaseApp, config client.TxConfig, accounts Accounts, options servertypes.AppOptions, messages ...sdk.Msg) {
	hasPlainFees := plainness(bankBehind(app.AnteHandler()))
	ahead := install(app, config, accounts)
	e := &express{
		Ordinary: o, app: app, ahead: ahead, indexed: map[string]struct{}{},
		hasPlainFees: hasPlainFees, installed: hooksOf(app, app.AnteHandler(), app.PreBlocker()),
	}
	for _, message := range messages {
		e.messages = append(e.messages, sdk.MsgTypeURL(message))
	}
	for _, name := range cast.ToStringSlice(options.Get(server.FlagIndexEvents)) {
		e.indexed[name] = struct{}{}
	}
	streaming := app.StreamingManager()
	streaming.ABCIListeners = slices.Concat([]storetypes.ABCIListener{e}, streaming.ABCIListeners)
	app.SetStreamingManager(streaming)
	ahead.express = e
}

// Bank returns a keeper whose SendCoins takes the shortcut.
func (o *Ordinary) Bank(stock bankkeeper.Keeper) bankkeeper.Keeper {
	return quickBank{stock, o, plainness(stock)}
}

type quickBank struct {
	bankkeeper.Keeper
	ordinary *Ordinary
	isPlain  func() bool
}

func (b quickBank) SendCoins(outer context.Context, from, to sdk.AccAddress, coins sdk.Coins) error {
	if !b.isPlain() {
		return b.Keeper.SendCoins(outer, from, to, coins)
	}
	ctx := sdk.UnwrapSDKContext(outer)
	d := b.ordinary.draft(&ctx)
	_, isPlain := d.account(from, 1).(*authtypes.BaseAccount) // other kinds may have coins locked
	if !isPlain || !d.has(accountKey(to)) || !d.send(from, to, coins) || !d.carryOut(ctx.GasMeter()) {
		return b.Keeper.SendCoins(outer, from, to, coins)
	}
	e := transferEvents(from.String(), to.String(), coins.String())
	ctx.EventManager().EmitEvents(sdk.Events{sdk.Event(e[0]), sdk.Event(e[1]), sdk.Event(e[2]), sdk.Event(e[3])})
	return nil
}

// prefetch reads the signer's balance, and the account and balance of whoever the message calls its recipient.
func (o *Ordinary) prefetch(committed sdk.Context, p *plainTx) {
	auth, bank, denom := committed.MultiStore().GetKVStore(o.authKey), committed.MultiStore().GetKVStore(o.bankKey), p.fee[0].Denom
	bank.Get(balanceKey(p.signer.address, denom))
	if payment, ok := p.message.(interface{ GetRecipient() string }); ok {
		if recipient, err := sdk.AccAddressFromBech32(payment.GetRecipient()); err == nil {
			auth.Get(accountKey(recipient))
			bank.Get(balanceKey(recipient, denom))
		}
	}
}
