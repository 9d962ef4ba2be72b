package signed

import (
	"bytes"
	"hash/maphash"
	"testing"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	"github.com/stretchr/testify/require"
)

func TestKeysThatShareAPlaceAreToldApart(t *testing.T) {
	var first, second *secp256k1.PrivKey
	for seen := map[uint64]*secp256k1.PrivKey{}; first == nil; {
		second = secp256k1.GenPrivKey()
		place := maphash.Bytes(pointsSeed, second.PubKey().Bytes()) % uint64(len(points))
		first, seen[place] = seen[place], second
	}
	message := []byte("pay")
	signature, err := first.Sign(message)
	require.NoError(t, err)
	for range 2 {
		require.True(t, Verify(first.PubKey().Bytes(), message, signature))
		for _, key := range []*secp256k1.PrivKey{first, second} {
			require.Equal(t, [20]byte(key.PubKey().Address()), Address(key.PubKey().Bytes()))
		}
		require.False(t, Verify(second.PubKey().Bytes(), message, signature))
		require.False(t, Verify(bytes.Repeat([]byte{0xff}, secp256k1.PubKeySize), message, signature))
	}
}

func TestAKeyThatRemembersIsPackedAsThePlainOneIs(t *testing.T) {
	plain := secp256k1.GenPrivKey().PubKey().(*secp256k1.PubKey)
	wanted, got := codectypes.UnsafePackAny(plain), codectypes.UnsafePackAny(quickKey{plain})
	require.Equal(t, wanted.TypeUrl, got.TypeUrl)
	require.Equal(t, wanted.Value, got.Value)
}
