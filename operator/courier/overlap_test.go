package courier

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAnOldSeatsDoubleVoteGoesToItsOwnProvider(t *testing.T) {
	key := ed25519.GenPrivKey().PubKey()
	history := types.History{{Phase: types.PhaseSwitched, HandoffHeight: 50, Overlap: &types.Overlap{
		Seats: []types.OverlapSeat{{PubKey: types.PublicKey{Ed25519: key.Bytes()}, Power: 9, HandoffHeight: 50}},
	}}}
	goesToTheProvider := func(power int64) bool {
		votes := &cmttypes.DuplicateVoteEvidence{VoteA: &cmttypes.Vote{Height: 70, ValidatorAddress: key.Address()}, ValidatorPower: power, TotalVotingPower: 2e12}
		_, goes := consumerAt("7", history, answersAsOf(history, votes))
		return goes
	}
	require.True(t, goesToTheProvider(1))
	require.False(t, goesToTheProvider(1e11), "it is in the new set too")
}
