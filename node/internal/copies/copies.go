// Package copies knows a transaction's copies.
//
// The SDK's signatures do not cover every byte of a transaction. So anyone who has seen one can make a copy with another hash.
package copies

import (
	"bytes"
	"errors"
	"hash/maphash"
	"slices"

	cmttypes "github.com/cometbft/cometbft/types"
	cryptotypes "github.com/cosmos/cosmos-sdk/crypto/types"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	lru "github.com/hashicorp/golang-lru/v2"
	"google.golang.org/protobuf/encoding/protowire"
)

// ErrCopied takes the place of "wrong sequence", on which a wallet would pay again.
var ErrCopied = errors.New("a copy of the transaction, with its signature and another hash, has taken its place. " +
	"That may still take effect, or may have already: look at the account before paying again")

// ErrPadded is the refusal of what [IsPadded].
var ErrPadded = errors.New("its envelope has a repeated field, or is otherwise longer than it need be")

// IsPadded reports whether a transaction's envelope has bytes that the decoder skips, and so no signature covers.
func IsPadded(tx []byte) bool {
	var raw txtypes.TxRaw
	return raw.Unmarshal(tx) == nil && len(raw.Signatures) > 0 && raw.Size() < len(tx)
}

const (
	longestPlainSignature = 65 // a list of one is longer
	deepestMultisig       = 8
)

// Signatures has one for each key that has signed for the first signer. A copy's first is always among them.
func Signatures(tx []byte) [][]byte {
	if signature := loneSignature(tx); signature != nil {
		return [][]byte{signature}
	}
	var raw txtypes.TxRaw
	if raw.Unmarshal(tx) != nil || len(raw.Signatures) == 0 {
		return [][]byte{tx}
	}
	return appendSignatures(nil, raw.Signatures[0], deepestMultisig)
}

// loneSignature copies nothing. It returns nil unless a transaction is a body, an AuthInfo and one plain signature, in that order.
func loneSignature(tx []byte) (field []byte) {
	for number := range protowire.Number(3) {
		if len(tx) == 0 || uint64(tx[0]) != protowire.EncodeTag(number+1, protowire.BytesType) {
			return nil
		}
		var size int
		if field, size = protowire.ConsumeBytes(tx[1:]); size < 0 {
			return nil
		}
		tx = tx[1+size:]
	}
	if len(tx) > 0 || len(field) > longestPlainSignature {
		return nil
	}
	return field
}

// appendSignatures looks within a multisig's signature, since anyone can spell that list otherwise, or shorten it to the threshold.
func appendSignatures(all [][]byte, signature []byte, depth int) [][]byte {
	var list cryptotypes.MultiSignature
	if depth == 0 || len(signature) <= longestPlainSignature || list.Unmarshal(signature) != nil || len(list.Signatures) == 0 {
		return append(all, signature)
	}
	for _, inner := range list.Signatures {
		all = appendSignatures(all, inner, depth-1)
	}
	return all
}

// Seal is what a transaction shares with its copies. Should two others share one, a client gets an error instead of a code.
type Seal uint64

var seed = maphash.MakeSeed()

// SealsOf has a seal for each of the [Signatures].
func SealsOf(tx []byte) (seals []Seal) {
	for _, signature := range Signatures(tx) {
		seals = append(seals, Seal(maphash.Bytes(seed, signature)))
	}
	return seals
}

// IsCopy reports whether other is a transaction's copy, or itself.
func IsCopy(other, of []byte) bool { return slices.Contains(SealsOf(of), SealsOf(other)[0]) }

// IsAssembly reports whether other, which has a transaction's sequence, is the same payment of a multisig, whichever members have signed it.
func IsAssembly(other, of []byte) bool {
	var a, b txtypes.TxRaw
	return a.Unmarshal(other) == nil && b.Unmarshal(of) == nil && bytes.Equal(a.BodyBytes, b.BodyBytes) &&
		slices.ContainsFunc(b.Signatures, func(signature []byte) bool { return len(signature) > longestPlainSignature })
}

// Admitted remembers what a mempool has lately let in. It is safe for concurrent use.
type Admitted struct {
	bySeal *lru.Cache[Seal, cmttypes.TxKey]
}

// NewAdmitted remembers so many, which must be more than none.
func NewAdmitted(size int) Admitted {
	bySeal, _ := lru.New[Seal, cmttypes.TxKey](size)
	return Admitted{bySeal}
}

// Add notes a transaction.
func (a Admitted) Add(tx cmttypes.Tx) { a.bySeal.Add(SealsOf(tx)[0], tx.Key()) }

// HasCopy reports whether a copy of a transaction was let in, and still stands.
func (a Admitted) HasCopy(tx cmttypes.Tx, stands func(cmttypes.TxKey) bool) bool {
	own := tx.Key()
	return slices.ContainsFunc(SealsOf(tx), func(seal Seal) bool {
		key, known := a.bySeal.Peek(seal)
		return known && key != own && stands(key)
	})
}
