// Package verified remembers true signatures, so that none is checked twice.
package verified

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"

	"example.org/changeover/internal/recent"
)

// rememberedSignatures is several heights' votes of the largest sets. One that is forgotten is only verified again.
const rememberedSignatures = 4096

// Signatures remembers those that it has found to be true. It is safe for concurrent use.
type Signatures struct {
	known *recent.Set[[sha256.Size]byte]
}

// NewSignatures knows none.
func NewSignatures() Signatures {
	return Signatures{recent.New[[sha256.Size]byte](rememberedSignatures)}
}

// Signed is a claim that a key has signed a text.
type Signed struct {
	Key             crypto.PubKey
	Text, Signature []byte
}

func (s Signed) digest() [sha256.Size]byte {
	whole := make([]byte, 0, 512)
	for _, part := range [...][]byte{[]byte(s.Key.Type()), s.Key.Bytes(), s.Text, s.Signature} {
		whole = append(binary.AppendUvarint(whole, uint64(len(part))), part...)
	}
	return sha256.Sum256(whole)
}

// Learn verifies claims together, at half the cost. It leaves out those of keys that cannot be.
func (s Signatures) Learn(claims []Signed) {
	const leastWorthwhile = 3
	if len(claims) < leastWorthwhile {
		return
	}
	batch, added := ed25519.NewBatchVerifier(), make([]Signed, 0, len(claims))
	for _, claim := range claims {
		if batch.Add(claim.Key, claim.Text, claim.Signature) == nil {
			added = append(added, claim)
		}
	}
	_, verdicts := batch.Verify()
	for i, isTrue := range verdicts {
		if isTrue {
			s.known.Add(added[i].digest())
		}
	}
}

// Key returns one that verifies only what is not known. It is for that alone: CometBFT cannot encode it.
func (s Signatures) Key(key crypto.PubKey) crypto.PubKey { return rememberingKey{key, s} }

type rememberingKey struct {
	crypto.PubKey
	signatures Signatures
}

// Type keeps it from CometBFT's batches, which take only its own types.
func (rememberingKey) Type() string { return "remembering" }

func (k rememberingKey) VerifySignature(text, signature []byte) bool {
	digest := Signed{k.PubKey, text, signature}.digest()
	if k.signatures.known.Has(digest) {
		return true
	}
	isTrue := k.PubKey.VerifySignature(text, signature)
	if isTrue {
		k.signatures.known.Add(digest)
	}
	return isTrue
}
