package signed

import (
	"context"
	"errors"
	"slices"

	storetypes "cosmossdk.io/store/types"
	txsigning "cosmossdk.io/x/tx/signing"
	"cosmossdk.io/x/tx/signing/direct"
	"github.com/cosmos/cosmos-sdk/baseapp"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/wired"
)

// VerifyOnce spares any application, which must not be in use yet, the checking of signatures that are known to be good.
//
// Its authors have vouched for nothing, so that is done only where a chain is least likely to have rules of its own:
// for a BaseAccount that signs in SIGN_MODE_DIRECT, in a transaction of the SDK's own type with no extension options.
func VerifyOnce(app any) error {
	built, embeds := app.(interface{ GetBaseApp() *baseapp.BaseApp })
	parts, isWired := wired.Of(app)
	if !embeds || !isWired {
		return nil
	}
	accounts := AccountsKey(built.GetBaseApp())
	if accounts == nil {
		return nil
	}
	baseAccount := func(ctx context.Context, address sdk.AccAddress) (account sdk.AccountI) {
		encoded := sdk.UnwrapSDKContext(ctx).MultiStore().GetKVStore(accounts).Get(slices.Concat(authtypes.AddressStoreKeyPrefix, address.Bytes()))
		_ = parts.Codec.UnmarshalInterface(encoded, &account) // the ante handler will say what is wrong
		if _, plain := account.(*authtypes.BaseAccount); !plain {
			return nil
		}
		return account
	}
	return cosmos.WrapAnte(built.GetBaseApp(), NewVoucher(baseAccount, txsigning.NewHandlerMap(direct.SignModeHandler{}), encodePlain).Spare)
}

var errOptions = errors.New("the transaction has extension options")

func encodePlain(tx sdk.Tx) ([]byte, error) {
	if with, ok := tx.(ante.HasExtensionOptionsTx); ok && len(with.GetExtensionOptions())+len(with.GetNonCriticalExtensionOptions()) > 0 {
		return nil, errOptions
	}
	return authtx.DefaultTxEncoder()(tx)
}

// AccountsKey is nil if the application has no store by x/auth's name.
func AccountsKey(app *baseapp.BaseApp) storetypes.StoreKey {
	if named, ok := app.CommitMultiStore().(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	}); ok {
		return named.StoreKeysByName()[authtypes.StoreKey]
	}
	return nil
}
