// Package typed reads the commonest kind of transaction without reflection or copying, for the pool and for package fastexec.
//
// It takes only canonical encodings, so that what it reads is what the SDK's decoder would. It never says that a transaction is bad:
// what it does not take is for the SDK to judge.
package typed

import (
	"iter"
	"math"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"

	"example.org/changeover/node/internal/mempool/signed"
)

const (
	// KeyURL names the one type of key that is read here.
	KeyURL = "/cosmos.crypto.secp256k1.PubKey"
	// direct is the encoded ModeInfo of a single signature in SIGN_MODE_DIRECT.
	direct        = "\x0a\x02\x08\x01"
	signatureSize = 64
)

// Address is of the length that a key's has.
type Address = [20]byte

// Tx is a transaction with a sequence, one secp256k1 signature in SIGN_MODE_DIRECT, and no options. It points into its encoding.
type Tx struct {
	Bytes []byte
	// Signer is the address of Key. Only the messages say whose signature is needed.
	Signer         Address
	Key, Signature []byte
	PackedKey      []byte // as an account holds it
	Sequence, Gas  uint64
	Fee            Coin // zero if there is none
	// Payer is nil unless the fee names one. Whoever accepts the transaction must see that it is the signer.
	Payer         []byte
	Memo          []byte
	TimeoutHeight uint64

	// Plain is set if its fee is of at most one coin, which nobody grants, and it has no deadline but a height.
	Plain bool

	body, auth Fields
}

// Parse takes only a plain transaction.
func Parse(encoded []byte) (Tx, bool) {
	if tx, ok := Read(encoded); ok && tx.Plain {
		return tx, true
	}
	return Tx{}, false
}

// Read reports false for any other transaction, and for any other encoding of such a one.
func Read(encoded []byte) (tx Tx, ok bool) {
	raw := Fields(encoded)
	tx.Bytes, tx.body, tx.auth, tx.Signature = encoded, raw.Bytes(1), raw.Bytes(2), raw.Bytes(3)
	if len(raw) > 0 || len(tx.Signature) != signatureSize || !tx.parseBody(tx.body) || !tx.parseAuth(tx.auth) {
		return Tx{}, false
	}
	tx.Signer = signed.Address(tx.Key)
	return tx, true
}

func (tx *Tx) parseBody(body Fields) bool {
	for message := body.Bytes(1); message != nil; message = body.Bytes(1) {
		if url, _ := message.Bytes(1), message.Bytes(2); url == nil || len(message) > 0 {
			return false
		}
	}
	hasMessages := len(body) < len(tx.body)
	tx.Memo, tx.TimeoutHeight = body.Bytes(2), body.Uint(3)
	tx.Plain = body.Bytes(5) == nil
	return hasMessages && len(body) == 0
}

func (tx *Tx) parseAuth(auth Fields) (ok bool) {
	signer, fee := auth.Bytes(1), auth.Bytes(2)
	tx.PackedKey = signer.Bytes(1)
	key, mode := Unpack(tx.PackedKey, KeyURL), signer.Bytes(2)
	if coin := fee.Bytes(1); coin != nil {
		tx.Fee, ok = ParseCoin(coin)
		tx.Plain = tx.Plain && ok
	}
	for fee.Bytes(1) != nil {
		tx.Plain = false
	}
	tx.Key, tx.Sequence, tx.Gas, tx.Payer = key.Bytes(1), signer.Uint(3), fee.Uint(2), fee.Bytes(3)
	granter := fee.Bytes(4)
	tx.Plain = tx.Plain && granter == nil && tx.Gas > 0 && tx.Gas <= math.MaxInt64
	return len(auth)+len(signer)+len(key)+len(fee) == 0 && len(tx.Key) == secp256k1.PubKeySize && string(mode) == direct
}

// Messages yields the type URL and the encoding of each. Neither has been looked at.
func (tx *Tx) Messages() iter.Seq2[[]byte, Fields] {
	return func(yield func([]byte, Fields) bool) {
		body := tx.body
		for message := body.Bytes(1); message != nil && yield(message.Bytes(1), message.Bytes(2)); {
			message = body.Bytes(1)
		}
	}
}

// IsSigned reports whether the signature is good for Key, on a chain, for an account of that number. A good one is verified only once.
func (tx *Tx) IsSigned(chainID string, number uint64) bool {
	var room [1 << 10]byte
	document := AppendBytes(AppendBytes(AppendBytes(room[:0], 1, tx.body), 2, tx.auth), 3, chainID) // a SignDoc
	return signed.Verify(tx.Key, AppendUint(document, 4, number), tx.Signature)
}
