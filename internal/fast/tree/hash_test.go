package tree

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASumInPlaceIsSHA256AtEveryLength(t *testing.T) {
	t.Parallel()
	for length := range 300 {
		message := randomBytes(newRandom(uint64(length)), length)
		for spare := range 2 * sha256.BlockSize {
			require.Equal(t, sha256.Sum256(message), sumInPlace(append(make([]byte, 0, length+spare), message...)))
		}
	}
}

func BenchmarkInnerHash(b *testing.B) {
	b.ReportAllocs()
	var left, right Hash
	for b.Loop() {
		left = innerHash(3, 8, 1000, &left, &right)
	}
}
