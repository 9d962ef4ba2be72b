// Package signed checks plain secp256k1 signatures, and remembers the good ones, so that what the mempool has checked a block need not.
package signed

import (
	"bytes"
	"crypto/sha256"
	"hash/maphash"
	"sync/atomic"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	ethcrypto "github.com/ethereum/go-ethereum/crypto"

	"example.org/changeover/internal/recent"
)

// kept outlasts a full pool of waiting transactions.
const kept = 150_000

// good is one for the process, since what it holds is true whichever application asks.
var good = recent.New[[sha256.Size]byte](kept)

// Verify reports whether a compressed key has signed a message. Unless it has found so before it asks libsecp256k1,
// which the SDK also offers, at a quarter of the cost of its default.
func Verify(key, message, signature []byte) bool {
	if len(key) != secp256k1.PubKeySize {
		return false
	}
	digest := sha256.Sum256(message)
	claim := sha256.Sum256(append(append(append(make([]byte, 0, 160), digest[:]...), key...), signature...))
	if good.Has(claim) {
		return true
	}
	if !ethcrypto.VerifySignature(uncompressed(key), bytes.Clone(digest[:]), signature) { // only that copy goes on the heap
		return false
	}
	good.Add(claim)
	return true
}

// A point is a key, and what is derived from it.
type point struct {
	compressed   [secp256k1.PubKeySize]byte
	uncompressed [2*secp256k1.PubKeySize - 1]byte
	address      [20]byte
}

// points has the keys of busy accounts, each in the place that its hash gives. To uncompress one is an eighth of verifying a signature.
var (
	points     [1 << 15]atomic.Pointer[point]
	pointsSeed = maphash.MakeSeed()
)

// pointOf returns nil if the key is not in its place.
func pointOf(key []byte) (*point, *atomic.Pointer[point]) {
	place := &points[maphash.Bytes(pointsSeed, key)%uint64(len(points))]
	if known := place.Load(); known != nil && bytes.Equal(known.compressed[:], key) {
		return known, place
	}
	return nil, place
}

// Address is that of a compressed key's account.
func Address(key []byte) [20]byte {
	if known, _ := pointOf(key); known != nil {
		return known.address
	}
	return [20]byte((&secp256k1.PubKey{Key: key}).Address())
}

// uncompressed returns nil, for which no signature is good, if a key is not on the curve.
func uncompressed(key []byte) []byte {
	known, place := pointOf(key)
	if known == nil {
		public, err := ethcrypto.DecompressPubkey(key)
		if err != nil {
			return nil
		}
		known = &point{address: Address(key)}
		copy(known.compressed[:], key)
		copy(known.uncompressed[:], ethcrypto.FromECDSAPub(public))
		place.Store(known)
	}
	return known.uncompressed[:]
}
