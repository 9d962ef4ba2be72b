// Package feemarket prices gas by demand, after EIP-1559. The ante handler takes the whole fee that a
// transaction offers, and the post handler gives back all but the price of the gas that it used.
//
// Like any such module, it fails a transaction that comes to the post handler with no fee, as a heartbeat would.
package feemarket

import (
	"context"
	"errors"

	"cosmossdk.io/collections"
	"cosmossdk.io/core/store"
	storetypes "cosmossdk.io/store/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

// Name is that of the module, and of its store.
const Name = "feemarket"

// Bank is what the module needs of x/bank.
type Bank interface {
	SendCoinsFromModuleToAccount(ctx context.Context, module string, to sdk.AccAddress, amount sdk.Coins) error
}

// Keeper has the module's state. It is an ante decorator, which must follow the SDK's deduction of the fee, and a post decorator.
type Keeper struct {
	bank   Bank
	market collections.Item[Market]
	used   collections.Item[uint64] // gas, so far in this block
}

// NewKeeper does no I/O.
func NewKeeper(service store.KVStoreService, bank Bank) Keeper {
	schema := collections.NewSchemaBuilder(service)
	return Keeper{
		bank:   bank,
		market: collections.NewItem(schema, collections.NewPrefix(0), "market", collections.NewJSONValueCodec[Market]()),
		used:   collections.NewItem(schema, collections.NewPrefix(1), "used", collections.Uint64Value),
	}
}

// AnteHandle refuses a transaction whose fee would not cover all the gas that it may use.
func (k Keeper) AnteHandle(ctx sdk.Context, tx sdk.Tx, simulate bool, next sdk.AnteHandler) (sdk.Context, error) {
	if isCharged(ctx, simulate) {
		if _, err := k.change(unmetered(ctx), tx, ctx.GasMeter().Limit()); err != nil {
			return ctx, err
		}
	}
	return next(ctx, tx, simulate)
}

// PostHandle settles the fee. BaseApp discards what it does for a transaction that failed, which so pays in full.
func (k Keeper) PostHandle(ctx sdk.Context, tx sdk.Tx, simulate, success bool, next sdk.PostHandler) (sdk.Context, error) {
	// A check runs no messages, so it cannot tell what will come back.
	if success && isCharged(ctx, simulate) && !ctx.IsCheckTx() {
		if err := k.settle(unmetered(ctx), tx, ctx.GasMeter().GasConsumed()); err != nil {
			return ctx, err
		}
	}
	return next(ctx, tx, simulate, success)
}

// isCharged spares a simulation, by which a wallet learns what to offer, and the transactions in a genesis file.
func isCharged(ctx sdk.Context, simulate bool) bool {
	return !simulate && (ctx.BlockHeight() > 0 || ctx.IsCheckTx())
}

// unmetered keeps the reckoning out of the bill, so that a simulation without it is still right.
func unmetered(ctx sdk.Context) sdk.Context {
	return ctx.WithGasMeter(storetypes.NewInfiniteGasMeter())
}

// change is what is left of a transaction's fee when it has paid for some gas.
func (k Keeper) change(ctx sdk.Context, tx sdk.Tx, gas uint64) (sdk.Coins, error) {
	paying, ok := tx.(sdk.FeeTx)
	if !ok {
		return nil, sdkerrors.ErrTxDecode.Wrap("the transaction cannot carry a fee")
	}
	market, err := k.market.Get(ctx)
	if err != nil {
		return nil, err
	}
	cost := sdk.NewCoin(market.Denom, market.Cost(gas))
	left, short := paying.GetFee().SafeSub(cost)
	if short {
		return nil, sdkerrors.ErrInsufficientFee.Wrapf("%d gas costs %s, and the fee is %q", gas, cost, paying.GetFee())
	}
	return left, nil
}

func (k Keeper) settle(ctx sdk.Context, tx sdk.Tx, gas uint64) error {
	refund, err := k.change(ctx, tx, gas)
	if err != nil {
		return err
	}
	used, err := k.used.Get(ctx)
	if err != nil {
		return err
	}
	payer := tx.(sdk.FeeTx).FeePayer()
	return errors.Join(k.used.Set(ctx, used+gas), k.bank.SendCoinsFromModuleToAccount(ctx, authtypes.FeeCollectorName, payer, refund))
}

// reprice ends a block. Wallets learn the next price from its event.
func (k Keeper) reprice(ctx sdk.Context) error {
	market, errMarket := k.market.Get(ctx)
	used, errUsed := k.used.Get(ctx)
	if err := errors.Join(errMarket, errUsed); err != nil {
		return err
	}
	market = market.After(used)
	ctx.EventManager().EmitEvent(sdk.NewEvent(Name, sdk.NewAttribute("price", market.Price.String()+market.Denom)))
	return k.open(ctx, market)
}

// open readies the market for a block.
func (k Keeper) open(ctx sdk.Context, market Market) error {
	return errors.Join(k.market.Set(ctx, market), k.used.Set(ctx, 0))
}
