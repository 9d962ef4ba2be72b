// Package signed checks plain secp256k1 signatures, and remembers the good ones, so that what the mempool has checked a block need not.
package signed

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"

	ethcrypto "github.com/ethereum/go-ethereum/crypto"

	"example.org/changeover/internal/recent"
)

// kept outlasts a full pool of waiting transactions.
const kept = 150_000

// good is one for the process, since what it holds is true whichever application asks.
var good = recent.New[[sha256.Size]byte](kept)

// Signer is all that a signature's validity takes from the state.
type Signer struct {
	Number uint64
	Key    []byte // compressed, and so of one length
}

// Check reports whether a transaction is signed by its signers, on a chain. It calls verify unless it has found so before.
func Check(tx []byte, chainID string, signers []Signer, verify func() bool) bool {
	txHash := sha256.Sum256(tx)
	whole := append(make([]byte, 0, 128), txHash[:]...)
	for _, signer := range signers {
		whole = append(binary.BigEndian.AppendUint64(whole, signer.Number), signer.Key...)
	}
	claim := sha256.Sum256(append(whole, chainID...))
	if good.Has(claim) {
		return true
	}
	if !verify() {
		return false
	}
	good.Add(claim)
	return true
}

// Verify is libsecp256k1's, which the SDK also offers, at a quarter of the cost of its default.
func Verify(key, message, signature []byte) bool {
	digest := sha256.Sum256(message)
	return ethcrypto.VerifySignature(uncompressed(key), digest[:], signature)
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
