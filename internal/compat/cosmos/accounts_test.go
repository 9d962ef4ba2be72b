package cosmos

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cosmos/cosmos-sdk/codec"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	cryptocodec "github.com/cosmos/cosmos-sdk/crypto/codec"
	"github.com/cosmos/cosmos-sdk/crypto/keys/ed25519"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/stretchr/testify/require"
)

func accountsCodec(t testing.TB, direct bool) codec.Codec {
	registry := codectypes.NewInterfaceRegistry()
	cryptocodec.RegisterInterfaces(registry)
	authtypes.RegisterInterfaces(registry)
	cdc := codec.NewProtoCodec(registry)
	require.True(t, !direct || UnpackAccountsDirectly(cdc))
	return cdc
}

// sampleAccounts are all ordinary but the last.
func sampleAccounts() []sdk.AccountI {
	plain, other := secp256k1.GenPrivKeyFromSecret(nil).PubKey(), ed25519.GenPrivKeyFromSecret(nil).PubKey()
	address := sdk.AccAddress(plain.Address())
	return []sdk.AccountI{
		authtypes.NewBaseAccount(address, plain, 1<<40, 300), authtypes.NewBaseAccount(address, nil, 0, 0),
		authtypes.NewEmptyModuleAccount("fee_collector", authtypes.Burner), authtypes.NewBaseAccount(address, other, 1, 1),
	}
}

func requireUnpackedAlike(t *testing.T, stock, direct codec.Codec, encoded []byte) {
	var packed [2]codectypes.Any
	var accounts [2]sdk.AccountI
	var errs [2]error
	for i, cdc := range []codec.Codec{stock, direct} {
		if packed[i].Unmarshal(encoded) != nil {
			return
		}
		func() {
			defer func() { errs[i] = fmt.Errorf("%w, %v", errs[i], recover()) }() // as for a module's account with no base
			errs[i] = cdc.UnpackAny(&packed[i], &accounts[i])
		}()
	}
	require.EqualError(t, errs[1], errs[0].Error())
	require.Equal(t, accounts[0], accounts[1])
	require.Equal(t, packed[0], packed[1])
}

func TestAnAccountIsUnpackedAsTheRegistryWouldWhateverItsBytes(t *testing.T) {
	stock, direct := accountsCodec(t, false), accountsCodec(t, true)
	for i, account := range sampleAccounts() {
		require.Equal(t, i < 3, unpackAccount(codectypes.UnsafePackAny(account)) != nil)
		encoded, err := stock.MarshalInterface(account)
		require.NoError(t, err)
		for at := range encoded {
			for value := range 256 {
				changed := bytes.Clone(encoded)
				changed[at] = byte(value)
				requireUnpackedAlike(t, stock, direct, changed)
			}
		}
	}
}

func TestARegistryThatLacksTheSDKsAccountsIsLeftAlone(t *testing.T) {
	require.False(t, UnpackAccountsDirectly(codec.NewProtoCodec(codectypes.NewInterfaceRegistry())))
	own := struct{ codectypes.InterfaceRegistry }{accountsCodec(t, false).InterfaceRegistry()}
	require.False(t, UnpackAccountsDirectly(codec.NewProtoCodec(own)))
	require.False(t, UnpackAccountsDirectly(nil))
}

func FuzzUnpackingAnAccount(f *testing.F) {
	stock, direct := accountsCodec(f, false), accountsCodec(f, true)
	for _, account := range sampleAccounts() {
		encoded, err := stock.MarshalInterface(account)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) { requireUnpackedAlike(t, stock, direct, encoded) })
}

func BenchmarkUnpackingAnAccount(b *testing.B) {
	for _, direct := range []bool{false, true} {
		b.Run(fmt.Sprint("direct=", direct), func(b *testing.B) {
			cdc := accountsCodec(b, direct)
			encoded, err := cdc.MarshalInterface(sampleAccounts()[0])
			for b.ReportAllocs(); b.Loop() && err == nil; {
				err = cdc.UnmarshalInterface(encoded, new(sdk.AccountI))
			}
			require.NoError(b, err)
		})
	}
}
