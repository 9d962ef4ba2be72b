package handoff_test

import (
	"math"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/handoff"
)

func TestValidateRefusesWhatWouldHaltConsensus(t *testing.T) {
	require.NoError(t, set(handoff.MaxPower-1, 1).Validate())

	require.ErrorIs(t, set().Validate(), handoff.ErrEmptySet)
	require.ErrorIs(t, make(handoff.Set, handoff.MaxMembers+1).Validate(), handoff.ErrTooManyMembers)
	require.ErrorIs(t, set(1, 0).Validate(), handoff.ErrNoPower)
	require.ErrorIs(t, set(1, -1).Validate(), handoff.ErrNoPower)
	require.ErrorIs(t, set(handoff.MaxPower, 1).Validate(), handoff.ErrTooMuchPower)
	require.ErrorIs(t, set(1, math.MaxInt64).Validate(), handoff.ErrTooMuchPower)
	require.ErrorIs(t, handoff.NewSet(append(set(1, 2), set(3)...)...).Validate(), handoff.ErrDuplicateMember)
}

func TestQuorumIsStrictlyMoreThanTwoThirds(t *testing.T) {
	require.False(t, set(1, 1, 1).HasQuorum(addresses(0, 1)), "exactly two-thirds")
	require.False(t, set(1, 1, 1, 2).HasQuorum(addresses(0, 1, 2)), "a majority by count")
	require.False(t, set(1, 1, 1).HasQuorum(addresses(0, 1, 7)), "a stranger")
	require.True(t, set(1, 1, 1, 1).HasQuorum(addresses(0, 1, 2)))

	const third = handoff.MaxPower / 3 // too large for a float to tell these apart
	require.False(t, set(2*third, third).HasQuorum(addresses(0)))
	require.True(t, set(2*third+1, third-1).HasQuorum(addresses(0)))
}

func TestChangesTakeCometBFTToTheSameSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		from, to := drawSet(t, 0, 12), drawSet(t, 0, 12)
		changes := from.ChangesTo(to)
		require.Equal(t, to, from.Apply(changes))

		comet := cmttypes.NewValidatorSet(cometValidators(from))
		require.NoError(t, comet.UpdateWithChangeSet(cometValidators(changes)))
		require.Equal(t, cmttypes.NewValidatorSet(cometValidators(to)).Hash(), comet.Hash())
	})
}

// drawSet picks some of the keys in a range, with powers that often tie.
func drawSet(t *rapid.T, firstKey, lastKey byte) handoff.Set {
	power := rapid.OneOf(rapid.Int64Range(1, 3), rapid.Int64Range(1, 1e12))
	var members []handoff.Member
	for secret, power := range rapid.MapOfN(rapid.ByteRange(firstKey, lastKey), power, 1, -1).Draw(t, "powers") {
		key := ed25519.GenPrivKeyFromSecret([]byte{secret}).PubKey()
		members = append(members, handoff.Member{Address: handoff.Address(key.Address()), Key: string(key.Bytes()), Power: power})
	}
	return handoff.NewSet(members...)
}

func cometValidators(members []handoff.Member) []*cmttypes.Validator {
	validators := make([]*cmttypes.Validator, len(members))
	for i, m := range members {
		validators[i] = cmttypes.NewValidator(ed25519.PubKey(m.Key), m.Power)
	}
	return validators
}
