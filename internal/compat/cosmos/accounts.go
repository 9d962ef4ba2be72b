package cosmos

import (
	"bytes"
	"reflect"
	"unsafe"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/internal/compat/internal/private"
)

const (
	baseAccountURL   = "/cosmos.auth.v1beta1.BaseAccount"
	moduleAccountURL = "/cosmos.auth.v1beta1.ModuleAccount"
	plainKeyURL      = "/cosmos.crypto.secp256k1.PubKey"
)

var cachedValue, _ = reflect.TypeFor[codectypes.Any]().FieldByName("cachedValue")

// UnpackAccountsDirectly spares a codec that is not yet in use the reflection with which the SDK's registry unpacks an ordinary account,
// as a payment has it do some ten times. Each caller still gets a new account, equal to the registry's in every field.
// It is false, having done nothing, unless the codec and its registry are the SDK's own. See journal/the-default-rate.md.
func UnpackAccountsDirectly(cdc codec.Codec) bool {
	stock, _ := cdc.(*codec.ProtoCodec)
	if stock == nil || sdkIsForked() || cachedValue.Type != reflect.TypeFor[any]() {
		return false
	}
	registry, err := private.Field[codectypes.InterfaceRegistry](stock, "interfaceRegistry")
	if err != nil || reflect.TypeOf(*registry) != reflect.TypeOf(codectypes.NewInterfaceRegistry()) || !unpacksAlike(*registry) {
		return false
	}
	*registry = directRegistry{*registry}
	return true
}

// unpacksAlike shows that the application has registered the SDK's types under their names, which cannot be undone.
func unpacksAlike(registry codectypes.InterfaceRegistry) bool {
	key := codectypes.UnsafePackAny(&secp256k1.PubKey{Key: make([]byte, secp256k1.PubKeySize)})
	base := &authtypes.BaseAccount{Address: "address", PubKey: key, AccountNumber: 1, Sequence: 2}
	for _, sample := range []sdk.AccountI{base, &authtypes.ModuleAccount{BaseAccount: base, Name: "name"}} {
		packed := codectypes.UnsafePackAny(sample)
		ours, theirs := &codectypes.Any{TypeUrl: packed.TypeUrl, Value: packed.Value}, &codectypes.Any{TypeUrl: packed.TypeUrl, Value: packed.Value}
		if registry.UnpackAny(theirs, new(sdk.AccountI)) != nil || unpackAccount(ours) == nil || !reflect.DeepEqual(ours, theirs) {
			return false
		}
	}
	return true
}

type directRegistry struct{ codectypes.InterfaceRegistry }

func (r directRegistry) UnpackAny(packed *codectypes.Any, into any) error {
	if wanted, _ := into.(*sdk.AccountI); wanted != nil && packed != nil && packed.GetCachedValue() == nil {
		if account := unpackAccount(packed); account != nil {
			*wanted = account
			return nil
		}
	}
	return r.InterfaceRegistry.UnpackAny(packed, into)
}

// unpackAccount returns nil, having changed nothing, for any error and for all that is unusual. The registry
// encodes again what it has unpacked, so that includes bytes that would then come out otherwise.
func unpackAccount(packed *codectypes.Any) (account sdk.AccountI) {
	var room [256]byte
	if len(packed.Value) == 0 || len(packed.Value) > len(room) {
		return nil
	}
	again := room[:len(packed.Value)]
	switch packed.TypeUrl {
	case baseAccountURL:
		if a := new(authtypes.BaseAccount); a.Unmarshal(packed.Value) == nil && unpackKey(a.PubKey) && a.Size() == len(again) {
			account = a
			_, _ = a.MarshalToSizedBuffer(again)
		}
	case moduleAccountURL:
		if a := new(authtypes.ModuleAccount); a.Unmarshal(packed.Value) == nil && a.BaseAccount != nil && unpackKey(a.PubKey) && a.Size() == len(again) {
			account = a
			_, _ = a.MarshalToSizedBuffer(again)
		}
	}
	if account == nil || !bytes.Equal(again, packed.Value) {
		return nil
	}
	cache(packed, account)
	return account
}

func unpackKey(packed *codectypes.Any) bool {
	if packed == nil {
		return true
	}
	key, plain := bytes.CutPrefix(packed.Value, []byte{1<<3 | 2, secp256k1.PubKeySize})
	if plain = plain && len(key) == secp256k1.PubKeySize && packed.TypeUrl == plainKeyURL; plain {
		cache(packed, &secp256k1.PubKey{Key: bytes.Clone(key)})
	}
	return plain
}

func cache(packed *codectypes.Any, value any) {
	*packed = codectypes.Any{TypeUrl: packed.TypeUrl, Value: packed.Value}
	*(*any)(unsafe.Add(unsafe.Pointer(packed), cachedValue.Offset)) = value //nolint:gosec // the field's type has been checked
}
