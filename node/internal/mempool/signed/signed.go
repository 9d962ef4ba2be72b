// Package signed checks plain secp256k1 signatures, and remembers the good ones, so that what the mempool has checked a block need not.
package signed

import (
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
	if !ethcrypto.VerifySignature(uncompressed(key), digest[:], signature) {
		return false
	}
	good.Add(claim)
	return true
}

type point struct {
	compressed   string
	uncompressed []byte
}

// points has the keys of busy accounts, each in the place that its hash gives. To uncompress one is an eighth of verifying a signature.
var (
	points     [1 << 15]atomic.Pointer[point]
	pointsSeed = maphash.MakeSeed()
)

// uncompressed returns nil, for which no signature is good, if a key is not on the curve.
func uncompressed(key []byte) []byte {
	place := &points[maphash.Bytes(pointsSeed, key)%uint64(len(points))]
	if known := place.Load(); known != nil && known.compressed == string(key) {
		return known.uncompressed
	}
	public, err := ethcrypto.DecompressPubkey(key)
	if err != nil {
		return nil
	}
	fresh := &point{string(key), ethcrypto.FromECDSAPub(public)}
	place.Store(fresh)
	return fresh.uncompressed
}
