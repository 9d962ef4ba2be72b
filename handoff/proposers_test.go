package handoff_test

import (
	"testing"

	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/handoff"
)

func TestProposersAreThoseThatCometBFTPicksAfterASwap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old, next := drawSet(t, 0, 9), drawSet(t, 10, 50)
		comet := cmttypes.NewValidatorSet(cometValidators(old))
		comet.IncrementProposerPriority(rapid.Int32Range(1, 50).Draw(t, "blocks before"))
		require.NoError(t, comet.UpdateWithChangeSet(cometValidators(old.ChangesTo(next))))

		for turn, proposer := range next.Proposers(len(next)) {
			comet.IncrementProposerPriority(1)
			require.Equal(t, handoff.Address(comet.GetProposer().Address), proposer, "turn %d", turn)
		}
	})
}
