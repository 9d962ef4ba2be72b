package typed_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	sdkmath "cosmossdk.io/math"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	"github.com/cosmos/gogoproto/proto"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/mempool/typed"
)

var key = secp256k1.GenPrivKeyFromSecret([]byte("a payer"))

func encode(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

// assemble has the SDK's types encode all that a Tx tells of.
func assemble(t testing.TB, tx typed.Tx, fee sdk.Coins, messages ...*codectypes.Any) *txtypes.TxRaw {
	packed, err := codectypes.NewAnyWithValue(&secp256k1.PubKey{Key: tx.Key})
	require.NoError(t, err)
	direct := &txtypes.ModeInfo{Sum: &txtypes.ModeInfo_Single_{Single: &txtypes.ModeInfo_Single{Mode: signing.SignMode_SIGN_MODE_DIRECT}}}
	return &txtypes.TxRaw{
		BodyBytes: encode(t, &txtypes.TxBody{Messages: messages, Memo: string(tx.Memo), TimeoutHeight: tx.TimeoutHeight}),
		AuthInfoBytes: encode(t, &txtypes.AuthInfo{
			SignerInfos: []*txtypes.SignerInfo{{PublicKey: packed, ModeInfo: direct, Sequence: tx.Sequence}}, Fee: &txtypes.Fee{Amount: fee, GasLimit: tx.Gas, Payer: string(tx.Payer)},
		}),
		Signatures: [][]byte{tx.Signature},
	}
}

func sample(t testing.TB) []byte {
	raw := assemble(t, typed.Tx{Key: key.PubKey().Bytes(), Sequence: 300, Gas: 200_000, Memo: []byte("rent"), TimeoutHeight: 9},
		sdk.NewCoins(sdk.NewInt64Coin("stake", 500)), &codectypes.Any{TypeUrl: "/a.Msg", Value: bytes.Repeat([]byte{1}, 100)}, &codectypes.Any{TypeUrl: "/b.Msg"})
	signature, err := key.Sign(encode(t, &txtypes.SignDoc{BodyBytes: raw.BodyBytes, AuthInfoBytes: raw.AuthInfoBytes, ChainId: "chain", AccountNumber: 7}))
	require.NoError(t, err)
	raw.Signatures[0] = signature
	return encode(t, raw)
}

// isTaken fails the test if Parse takes bytes that the SDK would not have written for what Parse says that they mean.
func isTaken(t *testing.T, encoded []byte) bool {
	tx, ok := typed.Parse(encoded)
	if !ok {
		return false
	}
	var messages []*codectypes.Any
	for url, value := range tx.Messages() {
		messages = append(messages, &codectypes.Any{TypeUrl: string(url), Value: value})
	}
	var fee sdk.Coins
	if tx.Fee.Denom != nil {
		fee = sdk.Coins{{Denom: string(tx.Fee.Denom), Amount: sdkmath.NewIntFromBigInt(tx.Fee.Amount.ToBig())}}
	}
	require.Equal(t, encoded, encode(t, assemble(t, tx, fee, messages...)))
	return true
}

func TestWhateverIsTakenIsCanonical(t *testing.T) {
	good := sample(t)
	require.True(t, isTaken(t, good))
	for i := range good {
		require.False(t, isTaken(t, good[:i]))
		for _, b := range []byte{0, 1, 0x0a, 0x12, 0x1a, 0x22, '0', '-', 0x80, 0xff, good[i] + 1, good[i] - 1, good[i] | 0x80} {
			isTaken(t, slices.Concat(good[:i], []byte{b}, good[i+1:]))
			isTaken(t, slices.Concat(good[:i], []byte{b, 0}, good[i+1:]))
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sample(f))
	f.Fuzz(func(t *testing.T, encoded []byte) { isTaken(t, encoded) })
}

func TestASignatureIsGoodOnlyForItsChainAndAccount(t *testing.T) {
	tx, _ := typed.Parse(sample(t))
	require.EqualValues(t, key.PubKey().Address(), tx.Signer[:])
	for range 2 {
		require.True(t, tx.IsSigned("chain", 7))
		require.False(t, tx.IsSigned("chain", 8))
		require.False(t, tx.IsSigned("other", 7))
	}
}

func TestAnAmountIsTakenOnlyAsTheSDKSpellsIt(t *testing.T) {
	limit := new(big.Int).Lsh(big.NewInt(1), sdkmath.MaxBitLen)
	for _, digits := range []string{"1", "9999999999999999999", "18446744073709551616", new(big.Int).Sub(limit, big.NewInt(1)).String()} {
		amount, ok := typed.ParseAmount([]byte(digits))
		require.True(t, ok)
		require.Equal(t, digits, amount.Dec())
	}
	for _, digits := range []string{"", "0", "010", "+1", "-1", "0x10", "1_0", "1.0", " 1", limit.String(), limit.String() + "0"} {
		_, ok := typed.ParseAmount([]byte(digits))
		require.False(t, ok, digits)
	}
}

func BenchmarkParse(b *testing.B) {
	encoded := sample(b)
	b.ReportAllocs()
	for b.Loop() {
		typed.Parse(encoded)
	}
}
