package changeover_test

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	govv1 "github.com/cosmos/cosmos-sdk/x/gov/types/v1"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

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
