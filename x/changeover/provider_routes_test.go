package changeover_test

import (
	"strings"
	"testing"
	"time"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func (h *providerStore) handOverToProvider(consumerID string, next powers) {
	h.Helper()
	h.do(plan(h, terms(consumerID), types.Rules{}))
	h.block()
	h.proveSet(consumerID, next)
	h.complete(next)
}

func TestAnySetHandsOverToAnySet(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	otherList, otherProvider := powers{"listed1": 5, "listed5": 7}, powers{"new1": 1, "new5": 2}
	// Every ordered pair of the three sources, and then a restart from each.
	for _, step := range []func(){
		func() { h.handOver(&types.StakingTerms{}, oldSet) },
		func() { h.handOver(listOf(listedSet), listedSet) },
		func() { h.handOver(listOf(otherList), otherList) },
		func() { h.handOverToProvider("0", newSet) },
		func() { h.handOverToProvider("1", otherProvider) },
		func() { h.handOver(terms("1"), otherProvider) },
		func() { h.handOver(listOf(listedSet), listedSet) },
		func() { h.handOver(&types.StakingTerms{}, oldSet) },
		func() { h.handOverToProvider("2", newSet) },
		func() { h.handOver(&types.StakingTerms{}, oldSet) },
	} {
		step()
		h.send(payment(account("friend")))
		h.restartFromExport()
		h.blocks(2)
		require.Empty(t, h.status().Alarm)
		require.Nil(t, h.status().HeldSince)
	}
	require.EqualValues(t, 10, h.status().Handoffs)
}

func TestTheWayBackWaitsForTheStakersNodes(t *testing.T) {
	h := switched(t, newSet)
	require.True(t, h.validatorStatus("old1").MayLeave)
	h.do(plan(t, &types.StakingTerms{}, types.Rules{}))
	h.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old4").String(), stake(10)))
	h.startBeating(powers{"old1": 0, "old4": 0})
	h.blocks(150)
	require.Equal(t, types.PhaseAwaitingReadiness, h.phase())
	require.False(t, h.validatorStatus("old1").MayLeave)

	h.update(powers{"new4": 11})
	h.blocks(3)
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
	h.startBeating(oldSet)
	h.until(types.PhaseCommitted)
	h.block()
	require.False(t, h.validatorStatus("new1").MayLeave, "it has signed L, and nobody has signed L+1")
	h.block()
	require.True(t, h.validatorStatus("new1").MayLeave)

	h.do(stakingtypes.NewMsgDelegate(account("user").String(), operator("old4").String(), stake(1)))
	h.blocks(3)
	h.requireActive(powers{"old1": 30, "old2": 25, "old3": 25, "old4": 31})
	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old2", 25, h.height, h.now)
	h.block()
	h.requireActive(powers{"old1": 30, "old3": 25, "old4": 31})
}

func TestNobodyMayLeaveWhileAPlansSetIsUnknown(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	h.handOver(listOf(listedSet), listedSet)
	h.do(plan(t, terms("0"), types.Rules{}))
	h.block()
	require.False(t, h.validatorStatus("new1").MayLeave)
}

func TestAPlanForAnotherSourceFollowsACancelledOne(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	h.do(&types.MsgCancel{Authority: governance})
	h.handOver(listOf(listedSet), listedSet)
	h.update(powers{"new4": 11})
	h.handOver(terms("0"), powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
}

func TestAConsumerThatHasHadItsChannelCannotBePlannedOnceItIsGivenUp(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.do(&types.MsgCancel{Authority: governance})
	h.do(plan(t, terms("1"), types.Rules{}))
	h.do(&types.MsgCancel{Authority: governance})
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), "had its one channel")
	require.Len(t, h.record().Spent, 1, "as the doctor reads it")
}

func TestAPlanCancelledWhileArmedCanBeMadeAgain(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	h.do(&types.MsgCancel{Authority: governance})
	clear(h.beating)
	h.blocks(8)
	h.update(powers{"new4": 11})
	h.requireActive(oldSet)

	h.do(plan(t, terms("0"), types.Rules{}))
	h.blocks(3)
	require.Zero(t, h.status().Gate.ReadyPower, "heartbeats for the first plan do not count")
	h.startBeating(newSet)
	h.until(types.PhaseCommitted)
	h.requireActive(powers{"new1": 40, "new2": 30, "new3": 20, "new4": 11})
	require.ErrorIs(t, h.try(&types.MsgCancel{Authority: governance}), types.ErrNothingPending)
}

func TestBlocksHaveRoomWhateverTheSizeOfTheSet(t *testing.T) {
	t.Run("a list", func(t *testing.T) {
		c := newChain(t, oldSet)
		c.withSmallBlocks()
		c.do(plan(t, listOf(crowd(listedSet, 60)), types.Rules{}))
		c.startBeating(listedSet)
		c.until(types.PhaseSwitched)
		c.requireActive(crowd(listedSet, 60))
	})
	t.Run("a provider's later update", func(t *testing.T) {
		h := newChain(t, oldSet).connectProvider()
		h.do(h.limits(200_000, 10_000, -1))
		h.handOverToProvider("0", crowd(listedSet, 0))
		h.courier = h.requireRoom
		h.update(crowd(nil, 180))
		h.blocks(4)
		h.requireActive(crowd(listedSet, 180))
	})
	t.Run("staking, in the block that lowers the limit", func(t *testing.T) {
		c := newChain(t, crowd(oldSet, 0))
		c.do(c.limits(1, 0, -1))
		for name := range crowd(nil, 10) {
			require.NoError(t, c.app.BankKeeper.SendCoins(c.state(), account("user"), account(name), sdk.NewCoins(stake(1))))
			c.do(createValidator(t, name, 1))
		}
		c.block()
		c.courier = c.requireRoom
		c.blocks(3)
		c.requireActive(crowd(oldSet, 10))
	})
}

func TestABadPlanIsRefused(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	with := func(change func(*providertypes.Terms)) *types.MsgPlan {
		changed := terms("0")
		change(changed)
		return plan(t, changed, types.Rules{})
	}
	stranger, negativeBonus := plan(t, terms("0"), types.Rules{}), plan(t, terms("0"), types.Rules{})
	stranger.Authority = account("user").String()
	negativeBonus.Plan.HandoffBonus = sdk.Coins{{Denom: "ulark", Amount: math.NewInt(-1)}}
	longName := listOf(listedSet)
	longName.Validators[0].Name = strings.Repeat("a", types.MaxNameBytes+1)

	for complaint, msg := range map[string]*types.MsgPlan{
		"may plan or cancel":           stranger,
		"names no source":              {Authority: governance},
		"handoff bonus":                negativeBonus,
		"must be more than 2/3":        plan(t, terms("0"), types.Rules{Margin: types.Fraction{Numerator: 1, Denominator: 2}}),
		"name of validator 1":          plan(t, longName, types.Rules{}),
		"consumer id":                  with(func(t *providertypes.Terms) { t.ConsumerId = "first" }),
		"reward denoms":                with(func(t *providertypes.Terms) { t.RewardDenoms = []string{"!"} }),
		"not an open connection":       with(func(t *providertypes.Terms) { t.ConnectionId = "connection-7" }),
		"not an open transfer channel": with(func(t *providertypes.Terms) { t.TransferChannelId = "channel-7" }),
	} {
		require.ErrorContains(t, h.try(msg), complaint)
	}

	params := h.state().ConsensusParams()
	params.Evidence.MaxAgeDuration = 48 * time.Hour
	require.NoError(t, h.app.StoreConsensusParams(h.state(), params))
	require.ErrorContains(t, h.try(plan(t, terms("0"), types.Rules{})), "evidence.max_age_duration")
}

func TestGovernancePlansAndCancels(t *testing.T) {
	h := newChain(t, oldSet).connectProvider()
	require.Equal(t, types.PhaseIdle, h.phase())
	require.ErrorIs(t, h.try(&types.MsgCancel{Authority: governance}), types.ErrNothingPending)

	h.vote(plan(t, terms("0"), types.Rules{}))
	require.Equal(t, types.PhasePlanned, h.phase())
	require.Equal(t, 2*time.Minute, h.status().Changeover.Plan.Rules.Patience)
	require.ErrorIs(t, h.try(plan(t, terms("1"), types.Rules{})), types.ErrPlanUnderWay)
	require.ErrorIs(t, h.try(&types.MsgCancel{Authority: account("user").String()}), sdkerrors.ErrUnauthorized)

	h.vote(&types.MsgCancel{Authority: governance})
	require.Equal(t, types.PhaseCancelled, h.phase())
}
