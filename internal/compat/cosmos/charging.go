package cosmos

import (
	"reflect"
	"runtime"
	"slices"

	txsigning "cosmossdk.io/x/tx/signing"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"

	"example.org/changeover/internal/compat/internal/private"
)

// chargers are the decorators with which the SDK's own ante handler ends, each with its field for x/auth's keeper.
var chargers = []charger{
	{reflect.TypeFor[ante.DeductFeeDecorator](), "accountKeeper"}, {reflect.TypeFor[ante.SetPubKeyDecorator](), "ak"},
	{reflect.TypeFor[ante.ValidateSigCountDecorator](), "ak"}, {reflect.TypeFor[ante.SigGasConsumeDecorator](), "ak"},
	{reflect.TypeFor[ante.SigVerificationDecorator](), "ak"}, {reflect.TypeFor[ante.IncrementSequenceDecorator](), "ak"},
}

type charger struct {
	kind   reflect.Type
	keeper string
}

// Charging is the part of an ante handler that takes the fee, verifies the signatures and counts the sequences.
type Charging struct {
	// First is its first decorator. Others runs the rest of it, and After all that follows it.
	First         sdk.AnteDecorator
	Others, After sdk.AnteHandler
	FeeOf         ante.TxFeeChecker
	// Restriction is the bank's, which may be added at any time.
	Restriction *banktypes.SendRestrictionFn
}

// WrapCharging puts a decorator in the place of [Charging.First], in a handler that is not yet in use. It is false, having done nothing,
// unless sdk.ChainAnteDecorators made the handler, and the SDK's six decorators stand in a row there with none of the application's code in them.
func WrapCharging(handler sdk.AnteHandler, wrap func(Charging) sdk.AnteDecorator) bool {
	decorators := decoratorsOf(handler)
	start := slices.IndexFunc(decorators, func(d sdk.AnteDecorator) bool { return reflect.TypeOf(d) == chargers[0].kind })
	end := start + len(chargers)
	if sdkIsForked() || start < 0 || end > len(decorators) || !slices.EqualFunc(decorators[start:end], chargers, isStock) {
		return false
	}
	row := decorators[start:end]
	bank, isBase := fieldOf[authtypes.BankKeeper](row[0], "bankKeeper").(bankkeeper.BaseKeeper)
	if shared, _ := fieldOf[authtypes.BankKeeper](row[0], "bankKeeper").(*bankkeeper.BaseKeeper); shared != nil {
		bank, isBase = *shared, true
	}
	restriction, err := SendRestriction(bank)
	feeOf, modes := fieldOf[ante.TxFeeChecker](row[0], "txFeeChecker"), fieldOf[*txsigning.HandlerMap](row[4], "signModeHandler")
	hasStockBank := isBase && err == nil && isStockKeeper(fieldOf[banktypes.AccountKeeper](bank, "ak"))
	hasStockRules := isNamed(feeOf, "checkTxFeeWithValidatorMinGasPrices") && HasStockDirectMode(modes) &&
		isNamed(fieldOf[ante.SignatureVerificationGasConsumer](row[3], "sigGasConsumer"), "DefaultSigVerificationGasConsumer")
	if !hasStockBank || !hasStockRules {
		return false
	}
	after := func(ctx sdk.Context, _ sdk.Tx, _ bool) (sdk.Context, error) { return ctx, nil }
	if end < len(decorators) {
		after = sdk.ChainAnteDecorators(decorators[end:]...)
	}
	row[0] = wrap(Charging{row[0], sdk.ChainAnteDecorators(row[1:]...), after, feeOf, restriction})
	return true
}

func isStock(decorator sdk.AnteDecorator, c charger) bool {
	return reflect.TypeOf(decorator) == c.kind && isStockKeeper(fieldOf[ante.AccountKeeper](decorator, c.keeper))
}

func isStockKeeper(accounts any) bool {
	switch accounts.(type) {
	case authkeeper.AccountKeeper, *authkeeper.AccountKeeper:
		return true
	}
	return false
}

// isNamed reports whether a function is one of package ante's.
func isNamed(function any, name string) bool {
	return runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name() == sdkModule+"/x/auth/ante."+name
}

// fieldOf returns zero if a struct has no such field.
func fieldOf[T any](owner any, name string) (value T) {
	addressable := reflect.New(reflect.TypeOf(owner))
	addressable.Elem().Set(reflect.ValueOf(owner))
	if field, err := private.Field[T](addressable.Interface(), name); err == nil {
		return *field
	}
	return value
}
