package ethkey

import (
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"
)

func TestKeysAgreeWithGoEthereum(t *testing.T) {
	for family, url := range map[string]string{
		"cosmos-evm": "/cosmos.evm.crypto.v1.ethsecp256k1.PubKey",
		"ethermint":  "/ethermint.crypto.v1.ethsecp256k1.PubKey",
		"injective":  "/injective.crypto.v1beta1.ethsecp256k1.PubKey",
	} {
		secret, message := crypto.Keccak256([]byte(family)), []byte("a transaction")
		ours, theirs := New(family, secret), crypto.ToECDSAUnsafe(secret)
		require.Equal(t, crypto.PubkeyToAddress(theirs.PublicKey).Bytes(), ours.PubKey().Address().Bytes())

		packed, err := codectypes.NewAnyWithValue(ours.PubKey())
		require.NoError(t, err)
		require.Equal(t, url, packed.TypeUrl)
		require.Equal(t, append([]byte{1<<3 | 2, 33}, crypto.CompressPubkey(&theirs.PublicKey)...), packed.Value)

		signature, err := ours.Sign(message)
		require.NoError(t, err)
		want, err := crypto.Sign(crypto.Keccak256(message), theirs)
		require.NoError(t, err)
		require.Equal(t, want, signature)
		require.True(t, ours.PubKey().VerifySignature(message, signature))
		require.False(t, ours.PubKey().VerifySignature([]byte("another"), signature))
	}
}
