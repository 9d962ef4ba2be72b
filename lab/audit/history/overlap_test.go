package history

import (
	"crypto/sha256"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func TestOnlyAnOverlapThatDecidesNothingIsTakenOutOfASet(t *testing.T) {
	setOf := func(counterweight int64, powers ...int64) *verify.Set {
		var members []record.Validator
		for i, power := range powers {
			members = append(members, record.Validator{PubKey: ed25519.GenPrivKeyFromSecret([]byte{byte(i)}).PubKey().Bytes(), Power: power})
		}
		if key := sha256.Sum256([]byte("changeover overlap counterweight")); counterweight > 0 {
			members = append(members, record.Validator{PubKey: key[:], Power: counterweight})
		}
		set, err := verify.NewSet(members)
		require.NoError(t, err)
		return set
	}
	const unit = OverlapTotal
	thirds, halves := setOf(0, 10, 10, 10), setOf(0, 1, 1)
	require.Equal(t, thirds, withoutOverlap(setOf(4, unit, unit, unit, 1, 1), thirds))
	require.Equal(t, thirds, withoutOverlap(setOf(0, unit, unit, unit), thirds), "the seats sit out")
	require.Equal(t, halves, withoutOverlap(setOf(0, unit, unit, 1, 1), halves))
	require.Nil(t, withoutOverlap(setOf(0, unit, unit, unit, 1, 1), thirds), "no counterweight")
	require.Nil(t, withoutOverlap(setOf(0, unit, unit, 1, 2), halves), "a seat of 2")
	require.Nil(t, withoutOverlap(setOf(0, 1000, 1000, 1), halves), "so little power that a seat would soon propose")
}
