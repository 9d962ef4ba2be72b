package fastexec

import (
	"bytes"

	"cosmossdk.io/core/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/mempool"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired"
	"example.org/changeover/node/internal/mempool/typed"
)

// rules say which of an application's transactions may go past the SDK. They do not change once it has been loaded.
type rules struct {
	kinds    map[string]*kind
	spelling spelling
	bank     bankkeeper.SendKeeper
	accounts banktypes.AccountKeeper // nil if only a handler may open one
	blocked  map[string]bool
}

// hooks are the functions through which a transaction reaches express, or would have passed but for it.
type hooks struct{ ante, preBlocker, decoder uintptr }

func (e *express) hooks(ante sdk.AnteHandler, preBlocker sdk.PreBlocker) hooks {
	handlers, _ := cosmos.HandlersOf(e.app) // the wiring has refused an SDK that lacks any
	return hooks{codeOf(ante), codeOf(preBlocker), codeOf(handlers.Decode)}
}

// mayRun is false if the application has a rule or a handler that would be passed over, or if nobody would put the results in their places.
func (e *express) mayRun() bool {
	parts, isWired := wired.Of(e.app)
	_, noMempool := e.app.Mempool().(mempool.NoOpMempool)
	listeners := e.app.StreamingManager().ABCIListeners
	if isWired && parts.Post == nil && noMempool && len(listeners) > 0 && listeners[0] == e && e.amendsInTime() &&
		e.ante != nil && e.ante.hasPlainBank() && e.hooks(parts.Ante, parts.PreBlocker) == e.installed && e.rules() != nil {
		return true
	}
	e.explained.Do(func() {
		e.app.Logger().Info("Every transaction is left to BaseApp: fastexec.Ordinary must be installed last, " +
			"on the handler of fastexec.Ante, with Bech32 addresses, and no send restriction, post handler, mempool or runner")
	})
	return false
}

// findRules returns nil unless the application takes the SDK's SIGN_MODE_DIRECT, and every part of it spells an address in the same way.
func (e *express) findRules(listed []sdk.Msg) *rules {
	if !e.ante.takesDirect || !e.spellsAsTheSDK(e.ante.addresses) || !e.spellsAsTheSDK(e.codec.InterfaceRegistry().SigningContext().AddressCodec()) {
		return nil
	}
	r := &rules{
		kinds: map[string]*kind{}, spelling: newSpelling(sdk.GetConfig()),
		bank: e.ante.bank, accounts: cosmos.AccountsOf(e.ante.bank), blocked: e.ante.bank.GetBlockedAddresses(),
	}
	for _, message := range listed {
		url := sdk.MsgTypeURL(message)
		r.kinds[url] = &kind{url: url, module: sdk.GetModuleNameFromTypeURL(url)}
	}
	payments := e.payments
	if parts, _ := wired.Of(e.app); cosmos.IsBankModuleOf(parts.Modules.Modules[banktypes.ModuleName], e.ante.bank) && cosmos.IsBanksOwnSend(e.app.MsgServiceRouter()) {
		payments = append(payments, Payment{Message: &banktypes.MsgSend{}, Response: &banktypes.MsgSendResponse{}})
	}
	for _, payment := range payments {
		if k := r.kinds[sdk.MsgTypeURL(payment.Message)]; k != nil && e.decodesAsTheSDK() && e.isSignedBySender(k.url, payment) {
			k.payment, k.responseURL = &payment, sdk.MsgTypeURL(payment.Response)
		}
	}
	return r
}

func (e *express) spellsAsTheSDK(addresses address.Codec) bool {
	name, _ := addresses.BytesToString(e.collector[:])
	read, _ := addresses.StringToBytes(name)
	return name == e.collectorName() && bytes.Equal(read, e.collector[:])
}

func (e *express) decodesAsTheSDK() bool {
	_, err := e.codec.InterfaceRegistry().Resolve(typed.KeyURL)
	return err == nil && cosmos.IsDefaultDecoder(e.ahead.decode)
}

// isSignedBySender reports whether the application handles a message, and takes its first field for its one signer.
// It is false if what is attached is a string, which the SDK would refuse unless it were UTF-8.
func (e *express) isSignedBySender(url string, payment Payment) bool {
	sample := typed.AppendBytes(typed.AppendBytes(nil, 1, e.collectorName()), 4, "\xff"[:min(1, max(0, payment.MaxAttached))])
	signers, _, err := e.codec.GetMsgAnySigners(&codectypes.Any{TypeUrl: url, Value: sample})
	return err == nil && len(signers) == 1 && bytes.Equal(signers[0], e.collector[:]) && e.app.MsgServiceRouter().HandlerByTypeURL(url) != nil
}

// kindOf returns that of a transaction's first message, or nil unless each is of a listed kind. It returns the message too, if there is no other.
func (r *rules) kindOf(tx *typed.Tx) (first *kind, only typed.Fields) {
	for url, value := range tx.Messages() {
		switch k := r.kinds[string(url)]; {
		case k == nil:
			return nil, nil
		case first == nil:
			first, only = k, value
		default:
			only = nil
		}
	}
	return first, only
}
