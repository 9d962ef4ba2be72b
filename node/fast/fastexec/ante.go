package fastexec

import (
	"reflect"

	"cosmossdk.io/core/address"
	txsigning "cosmossdk.io/x/tx/signing"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired/labelled"
)

// Ante returns the SDK's own ante handler, which is the only one that [Ordinary] stands in for: no probe could tell what
// another does, since a rule may name one account. feegrants may be nil. The checks follow it in CheckTx and in a simulation, and never in a block.
func Ante(
	accounts authkeeper.AccountKeeper, bank bankkeeper.BaseKeeper, feegrants ante.FeegrantKeeper, modes *txsigning.HandlerMap, checks ...sdk.AnteDecorator,
) (sdk.AnteHandler, error) {
	stock, err := ante.NewAnteHandler(ante.HandlerOptions{AccountKeeper: accounts, BankKeeper: bank, FeegrantKeeper: feegrants, SignModeHandler: modes})
	if err != nil {
		return nil, err
	}
	a := &stockAnte{stock, sdk.ChainAnteDecorators(checks...), bank, plainness(bank), accounts.AddressCodec(), cosmos.HasStockDirectMode(modes)}
	return labelled.As(a.handle, a), nil
}

type stockAnte struct {
	stock  sdk.AnteHandler
	checks sdk.AnteHandler // may be nil
	bank   bankkeeper.BaseKeeper

	hasPlainBank func() bool
	addresses    address.Codec
	takesDirect  bool
}

// Stock implements [signed.AroundStock].
func (a *stockAnte) Stock() sdk.AnteHandler { return a.stock }

func (a *stockAnte) handle(ctx sdk.Context, tx sdk.Tx, simulate bool) (sdk.Context, error) {
	ctx, err := a.stock(ctx, tx, simulate)
	if err != nil || a.checks == nil || !ctx.IsCheckTx() {
		return ctx, err
	}
	return a.checks(ctx, tx, simulate)
}

// anteBehind returns nil unless a handler is one of [Ante]'s, with nothing around it.
func anteBehind(handler sdk.AnteHandler) *stockAnte {
	a, _ := labelled.Of(handler).(*stockAnte)
	return a
}

// codeOf tells a function from any that wraps it.
func codeOf(function any) uintptr { return reflect.ValueOf(function).Pointer() }

// plainness returns a test of whether a bank is the SDK's own, with no send restriction. One can be added at any
// time, and the keeper has no way to ask.
func plainness(bank bankkeeper.Keeper) (isPlain func() bool) {
	if base, ok := bank.(bankkeeper.BaseKeeper); ok {
		if restriction, err := cosmos.SendRestriction(base); err == nil {
			return func() bool { return *restriction == nil }
		}
	}
	return func() bool { return false }
}
