package changeover_test

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	distrtypes "github.com/cosmos/cosmos-sdk/x/distribution/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	providertypes "example.org/changeover/x/changeover/provider/types"
	"example.org/changeover/x/changeover/types"
)

func TestTheSwap(t *testing.T) {
	for name, next := range map[string]powers{
		"no overlap":   newSet,
		"shared keys":  {"old3": 25, "old4": 7, "new1": 40},
		"the same set": oldSet,
	} {
		t.Run(name, func(t *testing.T) {
			h := awaitingReadiness(t, next, types.Rules{})
			h.startBeating(next)
			h.until(types.PhaseArmed)
			handoff := h.status().Changeover.HandoffHeight
			for h.height < handoff+5 {
				_, stays := next["old1"]
				require.Equal(t, h.height > handoff && !stays, h.validatorStatus("old1").MayLeave, "at height %d", h.height)
				h.send(payment(account("old1")))
			}

			h.requireSet(handoff, oldSet)
			h.requireSet(handoff+1, next)
			h.requireActive(next)
			changeover := h.status().Changeover
			require.Equal(t, types.PhaseSwitched, changeover.Phase)
			require.Equal(t, handoff, changeover.HandoffHeight)
			require.Equal(t, blockHash(handoff), changeover.HandoffHash)

			h.now = h.now.Add(unbonding)
			h.block()
			require.Equal(t, types.PhaseSettled, h.phase())
		})
	}
}

func TestWithoutAQuorumTheOldSetCarriesOn(t *testing.T) {
	h := awaitingReadiness(t, powers{"new1": 1, "new2": 1, "new3": 1}, types.Rules{Patience: 1})
	h.startBeating(powers{"new1": 1, "new2": 1})
	h.blocks(50)
	require.Equal(t, types.PhaseAwaitingReadiness, h.phase())
	require.Equal(t, &types.Gate{Reason: "no more than two-thirds of the new power is ready", ReadyPower: 2, QuorumPower: 3, TotalPower: 3}, h.status().Gate)
	h.requireActive(oldSet)
}

// The stock consumer halts every node on this.
func TestStakingChangesItsSetInBlockH(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.startBeating(newSet)
	h.until(types.PhaseArmed)
	h.blocks(int(h.status().Changeover.HandoffHeight - 2 - h.height))
	h.do(stakingtypes.NewMsgUndelegate(account("old4").String(), operator("old4").String(), stake(20)))
	h.send(createValidator(t, "user", 5))
	require.Equal(t, types.PhaseCommitted, h.phase())
	h.blocks(5)
	h.requireActive(newSet)
}

func TestAPaymentToTheProvidersRewardAccountBeforeTheSwitchHaltsNothing(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{})
	h.send(payment(authtypes.NewModuleAddress(providertypes.ProviderRewardsAccount)))
	h.startBeating(newSet)
	h.until(types.PhaseSwitched)
	h.blocks(3)
}

func TestAfterTheSwitchTheChainsOwnStakeStillGovernsAndEarns(t *testing.T) {
	h := switched(t, newSet)
	user := account("user").String()

	h.send(stakingtypes.NewMsgDelegate(user, operator("old1").String(), stake(900)))
	earned := h.rewards("old1")
	h.blocks(10)
	require.True(t, h.rewards("old1").GT(earned))
	h.send(distrtypes.NewMsgWithdrawDelegatorReward(user, operator("old1").String()))
	h.requireActive(newSet)

	transfers, _ := h.app.IBCKeeper.ChannelKeeper.GetNextSequenceSend(h.state(), "transfer", "channel-0")
	require.Greater(t, transfers, uint64(1), "the provider's share was sent")

	params := stakingtypes.DefaultParams()
	params.BondDenom, params.MaxEntries = stake(0).Denom, 99
	h.vote(&stakingtypes.MsgUpdateParams{Authority: governance, Params: params})
	var answer stakingtypes.QueryParamsResponse
	h.query("/cosmos.staking.v1beta1.Query/Params", &stakingtypes.QueryParamsRequest{}, &answer)
	require.Equal(t, params, answer.Params)
}

// vote passes a proposal, with the votes of the user and of every old validator.
func (c *chain) vote(msgs ...sdk.Msg) {
	c.Helper()
	id, err := c.app.GovKeeper.ProposalID.Peek(c.state())
	require.NoError(c, err)
	proposal, err := govv1.NewMsgSubmitProposal(msgs, sdk.NewCoins(stake(10)), account("user").String(), "", "title", "summary", false)
	require.NoError(c, err)
	c.send(proposal, govv1.NewMsgVote(account("user"), id, govv1.OptionYes, ""))
	for name := range oldSet {
		c.do(govv1.NewMsgVote(account(name), id, govv1.OptionYes, ""))
	}
	c.now = c.now.Add(govv1.DefaultPeriod)
	c.block()
	passed, err := c.app.GovKeeper.Proposals.Get(c.state(), id)
	require.NoError(c, err)
	require.Equal(c, govv1.StatusPassed, passed.Status, passed.FailedReason)
}
