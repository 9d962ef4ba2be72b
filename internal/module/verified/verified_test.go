package verified_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cometbft/cometbft/crypto"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/crypto/secp256k1"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/module/verified"
)

type countingKey struct {
	crypto.PubKey
	checks *atomic.Int64
}

func (k countingKey) VerifySignature(text, signature []byte) bool {
	k.checks.Add(1)
	return k.PubKey.VerifySignature(text, signature)
}

func signed(t testing.TB, key crypto.PrivKey, text string) verified.Signed {
	signature, err := key.Sign([]byte(text))
	require.NoError(t, err)
	return verified.Signed{Key: key.PubKey(), Text: []byte(text), Signature: signature}
}

func TestOnlyTheVerySignaturesThatWereTrueAreRemembered(t *testing.T) {
	a, b, c := signed(t, ed25519.GenPrivKey(), "a"), signed(t, ed25519.GenPrivKey(), "b"), signed(t, secp256k1.GenPrivKey(), "c")
	forgeries := []verified.Signed{
		{Key: a.Key, Text: a.Text, Signature: a.Signature[1:]},
		{Key: b.Key, Text: a.Text, Signature: a.Signature},
		{Key: a.Key, Text: b.Text, Signature: a.Signature},
		{Key: a.Key, Text: a.Text, Signature: b.Signature},
		{Key: a.Key, Text: append([]byte("a"), a.Signature[0]), Signature: a.Signature[1:]},
	}
	known, checks := verified.NewSignatures(), new(atomic.Int64)
	verifies := func(s verified.Signed) bool {
		return known.Key(countingKey{s.Key, checks}).VerifySignature(s.Text, s.Signature)
	}
	known.Learn([]verified.Signed{c, c, c})
	known.Learn(append([]verified.Signed{c, forgeries[0], a, b}, forgeries...))
	for range 2 {
		require.True(t, verifies(a) && verifies(b) && verifies(c))
	}
	require.EqualValues(t, 1, checks.Load(), "no batch takes the third")
	for range 2 {
		for _, forgery := range forgeries {
			require.False(t, verifies(forgery))
		}
	}
}

// BenchmarkSignatures is the floor of what a vote costs.
func BenchmarkSignatures(b *testing.B) {
	for _, together := range []int{1, 4, 16, 180} {
		b.Run(fmt.Sprint(together, " together"), func(b *testing.B) {
			var claims []verified.Signed
			for range together {
				claims = append(claims, signed(b, ed25519.GenPrivKey(), string(make([]byte, 120))))
			}
			for b.Loop() {
				known := verified.NewSignatures()
				known.Learn(claims)
				for _, claim := range claims {
					known.Key(claim.Key).VerifySignature(claim.Text, claim.Signature)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*together), "µs/signature")
		})
	}
}
