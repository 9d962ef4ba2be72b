package fastexec

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"

	"example.org/changeover/node/internal/mempool/typed"
)

const (
	baseAccountURL   = typed.BaseAccountURL
	moduleAccountURL = "/cosmos.auth.v1beta1.ModuleAccount"

	// accountsKept need only outlast one transaction on each core.
	accountsKept = 256
)

// AccountCodec is for x/auth's keeper. It reads an ordinary account without reflection, and does not decode
// the same bytes again straight away. That counts because a payment reads its sender's account nine times.
func AccountCodec(cdc codec.Codec) codec.Codec {
	return &accountCodec{Codec: cdc, seed: maphash.MakeSeed()}
}

type accountCodec struct {
	codec.Codec
	seed   maphash.Seed
	recent [accountsKept]atomic.Pointer[decoded] // by a hash of the bytes
}

// decoded is never changed. Each reader gets a copy of the account, which shares only its key.
type decoded struct {
	encoded []byte
	account authtypes.BaseAccount
}

func (c *accountCodec) UnmarshalInterface(encoded []byte, into any) error {
	if into, ok := into.(*sdk.AccountI); ok {
		if account := c.read(encoded); account != nil {
			*into = account
			return nil
		}
	}
	return c.Codec.UnmarshalInterface(encoded, into)
}

func (c *accountCodec) read(encoded []byte) sdk.AccountI {
	place := &c.recent[maphash.Bytes(c.seed, encoded)%accountsKept]
	if known := place.Load(); known != nil && bytes.Equal(known.encoded, encoded) {
		return new(known.account)
	}
	var wrapped codectypes.Any
	if wrapped.Unmarshal(encoded) != nil {
		return nil
	}
	if wrapped.TypeUrl == moduleAccountURL {
		if account := moduleAccount(wrapped.Value); account != nil {
			return account
		}
	}
	fresh := &decoded{encoded: bytes.Clone(encoded)}
	if wrapped.TypeUrl != baseAccountURL || fresh.account.Unmarshal(wrapped.Value) != nil || !unpackKey(&fresh.account) {
		return nil
	}
	place.Store(fresh)
	return new(fresh.account)
}

// moduleAccount reads the fee collector's, among others. The SDK unpacks nothing in one that has no key.
func moduleAccount(encoded []byte) *authtypes.ModuleAccount {
	account := &authtypes.ModuleAccount{}
	if account.Unmarshal(encoded) != nil || account.BaseAccount == nil || account.PubKey != nil {
		return nil
	}
	return account
}

// unpackKey reports whether the account has no key, or an ordinary one.
func unpackKey(account *authtypes.BaseAccount) bool {
	if account.PubKey == nil {
		return true
	}
	key := &secp256k1.PubKey{}
	if account.PubKey.TypeUrl != typed.KeyURL || key.Unmarshal(account.PubKey.Value) != nil {
		return false
	}
	packed, err := codectypes.NewAnyWithValue(key)
	if err != nil || !bytes.Equal(packed.Value, account.PubKey.Value) || len(account.PubKey.XXX_unrecognized) > 0 {
		return false
	}
	account.PubKey = packed
	return true
}
