package larkspurtest

import (
	"slices"
	"testing"

	kmultisig "github.com/cosmos/cosmos-sdk/crypto/keys/multisig"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	"github.com/cosmos/cosmos-sdk/crypto/types/multisig"
	sdk "github.com/cosmos/cosmos-sdk/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/larkspur"
)

// A Wallet signs in any mode. With several keys it is a multisig, for which all but the last sign.
type Wallet struct {
	Keys             []cryptotypes.PrivKey
	Mode             signing.SignMode
	ChainID          string
	Number, Sequence uint64
	Gas              uint64
	Fee              sdk.Coins
}

func (w Wallet) key() cryptotypes.PubKey {
	var keys []cryptotypes.PubKey
	for _, key := range w.Keys {
		keys = append(keys, key.PubKey())
	}
	if len(keys) == 1 {
		return keys[0]
	}
	return kmultisig.NewLegacyAminoPubKey(len(keys)-1, keys)
}

// Address is that of the wallet's account.
func (w Wallet) Address() sdk.AccAddress { return w.key().Address().Bytes() }

// Tx signs and encodes messages.
func (w Wallet) Tx(t testing.TB, messages ...sdk.Msg) []byte {
	t.Helper()
	config := larkspur.Encoding().TxConfig
	builder := config.NewTxBuilder()
	builder.SetGasLimit(w.Gas)
	builder.SetFeeAmount(w.Fee)
	require.NoError(t, builder.SetMsgs(messages...))
	sign := func(text []byte) {
		whole := multisig.NewMultisig(len(w.Keys))
		for i, key := range w.Keys[:max(1, len(w.Keys)-1)] {
			signature, err := key.Sign(text)
			require.NoError(t, err)
			multisig.AddSignature(whole, &signing.SingleSignatureData{SignMode: w.Mode, Signature: signature}, i)
		}
		signature := signing.SignatureV2{PubKey: w.key(), Sequence: w.Sequence, Data: whole}
		if len(w.Keys) == 1 {
			signature.Data = whole.Signatures[0]
		}
		require.NoError(t, builder.SetSignatures(signature))
	}
	sign(nil) // SIGN_MODE_DIRECT covers who signs, and how
	signer := authsigning.SignerData{Address: w.Address().String(), ChainID: w.ChainID, AccountNumber: w.Number, Sequence: w.Sequence, PubKey: w.key()}
	text, err := authsigning.GetSignBytesAdapter(t.Context(), config.SignModeHandler(), w.Mode, signer, builder.GetTx())
	require.NoError(t, err)
	sign(text)
	tx, err := config.TxEncoder()(builder.GetTx())
	require.NoError(t, err)
	return tx
}

// Copied returns a transaction as a stranger can change it: with the signatures that it had, unless the edit changes those.
func Copied(t testing.TB, tx []byte, edit func(*txtypes.TxRaw)) []byte {
	t.Helper()
	var raw txtypes.TxRaw
	require.NoError(t, raw.Unmarshal(tx))
	edit(&raw)
	copied, err := raw.Marshal()
	require.NoError(t, err)
	return copied
}

// Padded puts a value for a field in front of an encoded message. A decoder takes the last.
func Padded(message []byte, field protowire.Number, size int) []byte {
	padding := protowire.AppendBytes(protowire.AppendTag(nil, field, protowire.BytesType), slices.Repeat([]byte{'x'}, size))
	return slices.Concat(padding, message)
}

// Nested puts a core within fields of these numbers, the innermost first, so many times over.
func Nested(core []byte, times int, fields ...protowire.Number) []byte {
	var heads [][]byte
	size := len(core)
	for _, field := range slices.Repeat(fields, times) {
		head := protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(size))
		heads, size = append(heads, head), size+len(head)
	}
	slices.Reverse(heads)
	return slices.Concat(append(heads, core)...)
}

// DeeplySigned gives a transaction a signature of some size, within so many multisigs, and takes its key and its gas away.
func DeeplySigned(t testing.TB, tx []byte, depth, size int) []byte {
	t.Helper()
	const single, fee = "\x0a\x02\x08\x01", "\x12\x00"
	return Copied(t, tx, func(raw *txtypes.TxRaw) {
		raw.AuthInfoBytes = append(Nested(Nested([]byte(single), depth, 2, 2), 1, 2, 1), fee...)
		raw.Signatures = [][]byte{Nested(make([]byte, size), depth, 1)}
	})
}
