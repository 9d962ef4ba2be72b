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
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/internal/private"
)

const (
	baseAccountURL   = "/cosmos.auth.v1beta1.BaseAccount"
	moduleAccountURL = "/cosmos.auth.v1beta1.ModuleAccount"
	plainKeyURL      = "/cosmos.crypto.secp256k1.PubKey"
)

// packedKeyPrefix is all of a plain key's Any but the key itself.
var packedKeyPrefix = []byte("\x0a\x1f" + plainKeyURL + "\x12\x23\x0a\x21")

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
	for _, sample := range []sdk.AccountI{base, &authtypes.ModuleAccount{BaseAccount: &authtypes.BaseAccount{Address: "address"}, Name: "name"}} {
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
		if a := readBaseAccount(packed.Value); a != nil && a.Size() == len(again) {
			account = a
			_, _ = a.MarshalToSizedBuffer(again)
		}
	case moduleAccountURL:
		if a := new(authtypes.ModuleAccount); a.Unmarshal(packed.Value) == nil && a.BaseAccount != nil && a.PubKey == nil && a.Size() == len(again) {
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

// readBaseAccount makes two objects where the generated code and the registry make eight.
// It takes no care over a malformed account, which would not encode back to itself.
func readBaseAccount(encoded []byte) *authtypes.BaseAccount {
	whole := &struct {
		authtypes.BaseAccount
		packedKey codectypes.Any
		key       secp256k1.PubKey
		encoded   [2 + secp256k1.PubKeySize]byte
		raw       [secp256k1.PubKeySize]byte
	}{}
	for len(encoded) > 0 {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 1 {
			return nil
		}
		field, _ := protowire.ConsumeBytes(encoded[1:size])
		switch number {
		case 1:
			whole.Address = string(field)
		case 2:
			key, isPlain := bytes.CutPrefix(field, packedKeyPrefix)
			if !isPlain || len(key) != secp256k1.PubKeySize {
				return nil
			}
			copy(whole.raw[:], key)
			copy(whole.encoded[:], field[len(field)-len(whole.encoded):])
			whole.key.Key, whole.PubKey = whole.raw[:], &whole.packedKey
			whole.packedKey = codectypes.Any{TypeUrl: plainKeyURL, Value: whole.encoded[:]}
			cache(whole.PubKey, &whole.key)
		case 3:
			whole.AccountNumber, _ = protowire.ConsumeVarint(encoded[1:])
		case 4:
			whole.Sequence, _ = protowire.ConsumeVarint(encoded[1:])
		}
		encoded = encoded[size:]
	}
	return &whole.BaseAccount
}

func cache(packed *codectypes.Any, value any) {
	*packed = codectypes.Any{TypeUrl: packed.TypeUrl, Value: packed.Value}
	*(*any)(unsafe.Add(unsafe.Pointer(packed), cachedValue.Offset)) = value //nolint:gosec // the field's type has been checked
}
