package changeover_test

import (
	"strings"
	"testing"
	"time"

	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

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

func TestAProposalMayLowerMaxValidatorsAndPlan(t *testing.T) {
	for _, terms := range []types.Terms{listOf(listedSet), &types.StakingTerms{}} {
		c := newChain(t, oldSet)
		params, err := c.app.StakingKeeper.GetParams(c.state())
		require.NoError(t, err)
		params.MaxValidators = 3
		c.enact(&stakingtypes.MsgUpdateParams{Authority: governance, Params: params}, plan(t, terms, types.Rules{}))
		require.Equal(t, types.PhaseAwaitingReadiness, c.phase())
	}
}

// enact passes a proposal by vote, so that its messages run where governance runs them: before staking ends the block.
func (c *chain) enact(msgs ...sdk.Msg) {
	params, err := c.app.GovKeeper.Params.Get(c.state())
	require.NoError(c, err)
	id, err := c.app.GovKeeper.ProposalID.Peek(c.state())
	require.NoError(c, err)
	proposal, err := govv1.NewMsgSubmitProposal(msgs, params.MinDeposit, account("user").String(), "", "title", "summary", false)
	require.NoError(c, err)
	c.do(proposal)
	for voter := range oldSet {
		c.do(govv1.NewMsgVote(account(voter), id, govv1.OptionYes, ""))
	}
	c.now = c.now.Add(*params.VotingPeriod)
	c.block()
}
