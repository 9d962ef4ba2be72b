package verify

import (
	"math"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
)

func member(name byte, power int64) record.Validator {
	return record.Validator{PubKey: ed25519.GenPrivKeyFromSecret([]byte{name}).PubKey().Bytes(), Power: power}
}

func TestAQuorumIsMoreThanTwoThirdsByPower(t *testing.T) {
	members := []record.Validator{member('a', 5), member('b', 1), member('c', 1), member('d', 1), member('e', 1)}
	set, err := NewSet(members)
	require.NoError(t, err)
	for signers, quorum := range map[string]bool{"bcde": false, "ab": false, "abc": true, "abbb": false, "abz": false} {
		signed := Precommits{}
		for _, name := range []byte(signers) {
			signed[AddressOf(member(name, 0).PubKey)] = true
		}
		require.Equal(t, quorum, set.Quorum(signed.ForBlock), signers)
	}
}

func TestASetHashesAsCometBFTsDoes(t *testing.T) {
	members := []record.Validator{member('a', 1), member('b', 7), member('c', 1), member('d', 1)}
	var comet []*cmttypes.Validator
	for _, m := range members {
		comet = append(comet, cmttypes.NewValidator(ed25519.PubKey(m.PubKey), m.Power))
	}
	set, err := NewSet(members)
	require.NoError(t, err)
	require.Equal(t, string(cmttypes.NewValidatorSet(comet).Hash()), set.Hash)
}

func TestWhatIsNoSetIsRefused(t *testing.T) {
	for name, members := range map[string][]record.Validator{
		"empty":       nil,
		"a key twice": {member('a', 1), member('a', 2)},
		"no power":    {member('a', 0)},
		"overflow":    {member('a', 1), member('b', math.MaxInt64)},
		"no key":      {{Power: 1}},
	} {
		_, err := NewSet(members)
		require.Error(t, err, name)
	}
}

func TestUpdatesReplaceAddAndRemove(t *testing.T) {
	before, err := NewSet([]record.Validator{member('a', 1), member('b', 2)})
	require.NoError(t, err)
	after, err := before.With([]record.Validator{member('a', 0), member('b', 5), member('c', 3)})
	require.NoError(t, err)
	require.Equal(t, []record.Validator{member('b', 5), member('c', 3)}, after.Members)
}
