package fastexec

import (
	"bytes"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
)

const (
	baseAccountURL = "/cosmos.auth.v1beta1.BaseAccount"
	plainKeyURL    = "/cosmos.crypto.secp256k1.PubKey"
)

// AccountCodec is for x/auth's keeper. It reads an ordinary account without reflection, which
// counts because a payment reads its sender's account nine times.
func AccountCodec(cdc codec.Codec) codec.Codec { return accountCodec{cdc} }

type accountCodec struct{ codec.Codec }

func (c accountCodec) UnmarshalInterface(encoded []byte, into any) error {
	if into, ok := into.(*sdk.AccountI); ok {
		if account := ordinaryAccount(encoded); account != nil {
			*into = account
			return nil
		}
	}
	return c.Codec.UnmarshalInterface(encoded, into)
}

func ordinaryAccount(encoded []byte) *authtypes.BaseAccount {
	var wrapped codectypes.Any
	account := &authtypes.BaseAccount{}
	if wrapped.Unmarshal(encoded) != nil || wrapped.TypeUrl != baseAccountURL || account.Unmarshal(wrapped.Value) != nil {
		return nil
	}
	if account.PubKey == nil {
		return account
	}
	key := &secp256k1.PubKey{}
	if account.PubKey.TypeUrl != plainKeyURL || key.Unmarshal(account.PubKey.Value) != nil {
		return nil
	}
	packed, err := codectypes.NewAnyWithValue(key)
	if err != nil || !bytes.Equal(packed.Value, account.PubKey.Value) || len(account.PubKey.XXX_unrecognized) > 0 {
		return nil
	}
	account.PubKey = packed
	return account
}
