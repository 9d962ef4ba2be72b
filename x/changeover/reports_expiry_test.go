package changeover_test

import (
	"encoding/hex"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

var firstHeightKey = []byte{122}

func TestAnOffenceStaysExpiredOnceItsRecordsArePruned(t *testing.T) {
	next := powers{"old4": 20, "new1": 80, "new2": 1, "new3": 1}
	for name, test := range map[string]struct {
		overlap, version4 bool
		offender          string
	}{
		"a key that stayed":                      {offender: "old4"},
		"a seat of a long overlap":               {offender: "old1", overlap: true},
		"a key that stayed, pruned by version 4": {offender: "old4", version4: true},
		"a seat, pruned by version 4":            {offender: "old1", overlap: true, version4: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			if test.overlap {
				c.overlapWith(listOf(next), next)
			} else {
				c.handOver(listOf(next), next)
			}
			last := c.status().Changeover.HandoffHeight
			c.blocks(2)
			c.now = c.now.Add(unbonding + time.Hour)
			for _, leaver := range []string{"new2", "new3"} { // each change of the set prunes
				c.block()
				_, v := c.sets[c.height].GetByAddress(consAddress(leaver))
				c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, leaver, v.VotingPower, c.height, c.now)
				c.blocks(3)
			}
			if test.version4 {
				c.moduleStore().Delete(firstHeightKey)
				c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(4))
			}
			c.block()

			heights := []int64{2, last}
			if test.overlap {
				heights = append(heights, last+1) // at which it had no seat
			}
			for _, height := range heights {
				datedNow := twoVotes(test.offender, height, func(v *cmttypes.Vote) { v.Timestamp = c.now.UTC() })
				require.ErrorContains(t, c.try(must(types.NewMsgDoubleVote(datedNow))), "too old", height)
			}
			require.True(t, c.sets[c.height].HasAddress(consAddress(test.offender)))
			c.report(doubleVote(test.offender, c.height))
			c.block()
			if test.overlap {
				c.requireSlashed(test.offender, oldSet[test.offender])
			} else {
				require.Equal(t, stake(20).Amount, c.validator(test.offender).Tokens)
			}
		})
	}
}

func TestAnUpgradeLeavesARecentHandoffsStakeOpenToReports(t *testing.T) {
	c := newChain(t, oldSet)
	c.handOver(listOf(listedSet), listedSet)
	c.moduleStore().Delete(firstHeightKey)
	c.moduleStore().Set(versionKey, sdk.Uint64ToBigEndian(4))
	c.block()
	c.report(doubleVote("old1", 2))
	c.block()
	c.requireSlashed("old1", 30)
}

func (c *chain) answered(name string, height int64) [2]int64 {
	var answer types.QueryAnsweredResponse
	c.query("/changeover.v1.Query/Answered", &types.QueryAnsweredRequest{Address: hex.EncodeToString(consAddress(name)), Height: height}, &answer)
	return [2]int64{answer.FirstHeight, answer.LastHeight}
}

func TestAKeyAnswersForOnePlansHeightsAtATime(t *testing.T) {
	c := newChain(t, oldSet)
	both := powers{"old4": 20, "new1": 80}
	c.handOver(listOf(both), both)
	c.blocks(2)
	last, listed := c.status().Changeover.HandoffHeight, c.height
	c.report(doubleVote("old4", listed))
	require.Zero(t, c.answered("old4", listed), "the report may yet expire")
	c.block()
	require.Equal(t, [2]int64{last + 1, c.height - 1}, c.answered("old4", listed))
	require.Zero(t, c.answered("old4", c.height))
	require.Zero(t, c.answered("old4", last), "its stake has not answered")

	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 30, 2, c.now)
	c.block()
	require.Equal(t, [2]int64{1, last}, c.answered("old1", 3))
	require.Zero(t, c.answered("old2", 3))
}

func TestAProvidersValidatorHasAnsweredOnlyIfCouriersHaveItsVotes(t *testing.T) {
	h := switched(t, newSet)
	h.blocks(2)
	height := h.height
	h.accuse(abci.MisbehaviorType_LIGHT_CLIENT_ATTACK, "new3", 20, height, h.now)
	h.report(doubleVote("new4", height))
	h.block()
	require.Zero(t, h.answered("new3", height))
	require.NotZero(t, h.answered("new4", height))
}
