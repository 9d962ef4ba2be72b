package changeover_test

import (
	"encoding/json"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAKeyThatSignedTwiceUnderAnySourceIsSeatedByNoList(t *testing.T) {
	underEachSource(t, func(t *testing.T, c *chain, signer string) {
		_, offender := c.sets[c.height].GetByAddress(consAddress(signer))
		c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, signer, offender.VotingPower, c.height, c.now)
		c.blocks(2)
		require.True(t, c.askSigningInfo(signer).Tombstoned)
		require.Equal(t, [][]byte{consAddress(signer)}, c.formerSigners().Convicted)
		require.Equal(t, 2, c.countEvents("slash"), "once with its reason, and once as jailed")
		honest := powers{"honest1": 10, "honest2": 10}
		c.handOver(listOf(honest.and(signer)), honest)
	})
}

func TestAProvidersOffenderFromBeforeLLosesItsSeatInTheOverlap(t *testing.T) {
	h := switched(t, newSet)
	height, at := h.height, h.now
	h.overlapWith(listOf(listedSet), listedSet)
	require.True(t, h.sets[h.height].HasAddress(consAddress("new3")))
	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "new3", 20, height, at)
	h.block()
	require.False(t, h.sets[h.height+2].HasAddress(consAddress("new3")))
}

func TestAKeyThatAListHasConvictedGetsNoSeatFromStaking(t *testing.T) {
	c := onAList(t, oldSet)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, c.height, c.now)
	c.blocks(3)
	c.handOver(&types.StakingTerms{}, oldSet.without("old4"))
	c.blocks(3)
	require.True(t, c.askSigningInfo("old4").Tombstoned)
	require.Equal(t, stake(20).Amount, c.validator("old4").Tokens, "its stake did not answer for a list's time")
}

// overlapWith hands over with the longest overlap, as far as the first block with votes of the old seats.
func (c *chain) overlapWith(terms types.Terms, next powers) {
	c.do(plan(c, terms, types.Rules{Overlap: new(30 * 24 * time.Hour)}))
	c.startBeating(next)
	c.block()
	c.until(types.PhaseSwitched)
	c.blocks(2)
}

func TestThoseWhoStayDoNotPayForStakeThatHasGone(t *testing.T) {
	undelegate := func(c *chain, power int64) {
		c.do(stakingtypes.NewMsgUndelegate(account("old1").String(), operator("old1").String(), stake(power)))
	}
	for name, height := range map[string]func(c *chain) (height, power int64){
		"in the overlap": func(c *chain) (int64, int64) { return c.height, 1 },
		"at L":           func(c *chain) (int64, int64) { return c.status().Changeover.HandoffHeight, 30 },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			c.overlapWith(listOf(listedSet), listedSet)
			undelegate(c, 20)
			c.now = c.now.Add(unbonding)
			c.blocks(2)
			undelegate(c, 2)
			c.do(stakingtypes.NewMsgBeginRedelegate(account("old1").String(), operator("old1").String(), operator("old2").String(), stake(2)))
			c.block()
			height, power := height(c)
			c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", power, height, c.now)
			c.block()

			lessPenalty := func(coin sdk.Coin) int64 { return coin.Amount.Int64() * 95 / 100 }
			require.Equal(t, lessPenalty(stake(6)), c.validator("old1").Tokens.Int64())
			require.Equal(t, stake(25).Amount.Int64()+lessPenalty(stake(2)), c.validator("old2").Tokens.Int64())
			fleeing := must(c.app.StakingKeeper.GetUnbondingDelegation(c.state(), account("old1"), operator("old1")))
			require.Equal(t, lessPenalty(stake(2)), fleeing.Entries[0].Balance.Int64())
		})
	}
}

func TestASeatKeepsItsSourceWhenHeightsBeginAgain(t *testing.T) {
	c := onAList(t, oldSet) // the stakers' own keys
	c.overlapWith(listOf(listedSet), listedSet)
	for range 2 {
		c = c.reborn(1)
		c.blocks(4)
	}
	before := c.balance(account("old1"))
	c.blocks(len(oldSet))
	require.Greater(t, c.balance(account("old1")), before)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old1", 1, c.height, c.now)
	c.block()
	require.Equal(t, stake(30).Amount, c.validator("old1").Tokens)
	require.False(t, c.sets[c.height+2].HasAddress(consAddress("old1")))
}

func TestAKeptOffenceKeepsItsSourceWhenHeightsBeginAgain(t *testing.T) {
	c := onAList(t, oldSet)
	sections := must(c.app.Modules.ExportGenesis(c.state(), c.app.Codec))
	var genesis types.GenesisState
	c.app.Codec.MustUnmarshalJSON(sections[types.ModuleName], &genesis)
	genesis.Unpunished = []types.Offence{{
		Type: int32(abci.MisbehaviorType_DUPLICATE_VOTE), Address: consAddress("old1"), Power: 30, At: types.BlockInfo{Height: c.height, Time: c.now},
	}}
	sections[types.ModuleName] = c.app.Codec.MustMarshalJSON(&genesis)
	next := startChain(t, must(json.Marshal(sections)), c.state().ConsensusParams(), 1, c.now)
	next.blocks(3)
	require.Equal(t, stake(30).Amount, next.validator("old1").Tokens)
}
