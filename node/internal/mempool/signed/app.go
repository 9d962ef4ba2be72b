package signed

import (
	"context"

	storetypes "cosmossdk.io/store/types"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/cosmos/gogoproto/proto"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/module/wired/labelled"
)

// AroundStock is the label of an ante handler of ours that calls the SDK's.
type AroundStock interface{ Stock() sdk.AnteHandler }

// VerifyOnce has the SDK's own decorator verify secp256k1 signatures by [Verify], in an application's ante handler that is not yet in use.
// It reports whether it has found that decorator. If not, the handler stays as it was.
//
// The handler makes every check that it did, and still chooses the key and the bytes that must be signed. Only the arithmetic is spared,
// so the application's authors need vouch for nothing. See journal/signatures-once.md.
func VerifyOnce(handler sdk.AnteHandler) bool {
	return cosmos.WrapSigners(Within(handler), func(own ante.AccountKeeper) ante.AccountKeeper { return quickKeeper{own} })
}

// Within returns the SDK's handler if an application's is one of ours around that, and otherwise the application's.
func Within(handler sdk.AnteHandler) sdk.AnteHandler {
	if around, ok := labelled.Of(handler).(AroundStock); ok {
		return around.Stock()
	}
	return handler
}

type quickKeeper struct{ ante.AccountKeeper }

func (k quickKeeper) GetAccount(ctx context.Context, address sdk.AccAddress) sdk.AccountI {
	if account := k.AccountKeeper.GetAccount(ctx, address); account != nil {
		return quickAccount{account}
	}
	return nil
}

type quickAccount struct{ sdk.AccountI }

func (a quickAccount) GetPubKey() cryptotypes.PubKey {
	key := a.AccountI.GetPubKey()
	if plain, _ := key.(*secp256k1.PubKey); plain != nil {
		return quickKey{plain}
	}
	return key
}

type quickKey struct{ *secp256k1.PubKey }

// VerifySignature leaves every refusal to the SDK, which takes some signatures that libsecp256k1 does not.
func (k quickKey) VerifySignature(message, signature []byte) bool {
	return Verify(k.Key, message, signature) || k.PubKey.VerifySignature(message, signature)
}

// XXX_MessageName has the key packed as the plain one is, since a sign mode may sign that.
func (k quickKey) XXX_MessageName() string { return proto.MessageName(k.PubKey) } //nolint:revive // gogoproto's name

// AccountsKey is nil if the application has no store by x/auth's name.
func AccountsKey(app *baseapp.BaseApp) storetypes.StoreKey { return StoreKey(app, authtypes.StoreKey) }

// StoreKey is nil if the application has no store by that name.
func StoreKey(app *baseapp.BaseApp, name string) storetypes.StoreKey {
	if named, ok := app.CommitMultiStore().(interface {
		StoreKeysByName() map[string]storetypes.StoreKey
	}); ok {
		return named.StoreKeysByName()[name]
	}
	return nil
}
