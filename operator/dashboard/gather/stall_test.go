package gather

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func TestInAStallOnlyTheVoteThatIsAwaitedCounts(t *testing.T) {
	set, keys := cmttypes.RandValidatorSet(4, 1)
	votes := cstypes.NewHeightVoteSet("alder-1", 7, set)
	votes.SetRound(2)
	cast := func(round int32, kind cmtproto.SignedMsgType, voters ...int32) (addresses []string) {
		for _, i := range voters {
			vote := cmttypes.MakeVoteNoError(t, keys[i], "alder-1", i, 7, round, kind, cmttypes.BlockID{}, cmttypes.GenesisDoc{}.GenesisTime)
			_, err := votes.AddVote(vote, "", false)
			require.NoError(t, err)
			addresses = append(addresses, fmt.Sprintf("%X", []byte(vote.ValidatorAddress[:6])))
		}
		return addresses
	}
	seen := func(height int64, step cstypes.RoundStepType) []string {
		rounds, err := votes.MarshalJSON()
		require.NoError(t, err)
		text, err := json.Marshal(map[string]any{"height/round/step": fmt.Sprintf("7/1/%d", step), "height_vote_set": json.RawMessage(rounds)})
		require.NoError(t, err)
		return slices.Collect(maps.Keys(votersIn(text, height)))
	}
	cast(0, cmtproto.PrecommitType, 0, 1, 2, 3)
	prevoted := cast(1, cmtproto.PrevoteType, 0, 1, 2)
	require.ElementsMatch(t, prevoted, seen(7, cstypes.RoundStepPrevote))
	precommitted := cast(1, cmtproto.PrecommitType, 0, 1)
	require.ElementsMatch(t, precommitted, seen(7, cstypes.RoundStepPrecommit))
	require.Empty(t, seen(8, cstypes.RoundStepPrecommit))
	require.Empty(t, votersIn([]byte("<html>"), 7))
}
