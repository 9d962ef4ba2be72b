package changeover_test

import (
	"encoding/json"
	"testing"
	"time"

	"cosmossdk.io/math"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	slashingtypes "github.com/cosmos/cosmos-sdk/x/slashing/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// The old validators still govern after the handoff. Whether their proposal fails or is undone, their stake must answer for L.
func TestGovernanceCannotFreeTheOldStakeBeforeTheChangeoverSettles(t *testing.T) {
	for name, proposal := range map[string]func(*chain) sdk.Msg{
		"control: no proposal": nil,
		"a shorter unbonding period": func(c *chain) sdk.Msg {
			params, err := c.app.StakingKeeper.GetParams(c.state())
			require.NoError(c, err)
			params.UnbondingTime = time.Hour
			return &stakingtypes.MsgUpdateParams{Authority: governance, Params: params}
		},
		"a shorter life for evidence": func(c *chain) sdk.Msg {
			params := c.state().ConsensusParams()
			return &consensustypes.MsgUpdateParams{
				Authority: governance, Block: params.Block, Validator: params.Validator, Abci: params.Abci,
				Evidence: &cmtproto.EvidenceParams{MaxAgeNumBlocks: 1, MaxAgeDuration: time.Hour, MaxBytes: params.Evidence.MaxBytes},
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			c.handOver(listOf(listedSet), listedSet)
			changeover := c.status().Changeover
			if proposal != nil {
				c.enact(proposal(c))
			}
			c.do(stakingtypes.NewMsgUndelegate(account("old1").String(), operator("old1").String(), stake(30)))
			c.block()
			before := c.balance(account("old1"))
			c.now = c.now.Add(2 * time.Hour)
			c.blocks(2)

			c.accuse(abci.MisbehaviorType_LIGHT_CLIENT_ATTACK, "old1", 30, changeover.HandoffHeight, changeover.SwitchTime)
			c.block()
			c.now = c.now.Add(unbonding)
			c.block()
			got := c.balance(account("old1")) - before // with a little commission
			require.Less(t, got, int64(29_000_000), "old1 was not slashed for a forgery that came out two days after L")
		})
	}
}

func TestAPlanIsRefusedIfABlockHasNoRoomForEvidence(t *testing.T) {
	c := newChain(t, oldSet)
	params := c.state().ConsensusParams()
	params.Evidence.MaxBytes = 0 // CometBFT allows it, and then proposes and accepts none
	require.NoError(t, c.app.StoreConsensusParams(c.state(), params))
	require.ErrorIs(t, c.try(plan(t, listOf(listedSet), types.Rules{})), types.ErrInvalidPlan)
}

func TestParametersThatHoldTheOldStakeAreFreeOnlyWhileNoChangeoverNeedsThem(t *testing.T) {
	unbondIn := func(period time.Duration) func(*chain) sdk.Msg {
		return func(c *chain) sdk.Msg {
			params, err := c.app.StakingKeeper.GetParams(c.state())
			require.NoError(c, err)
			params.UnbondingTime = period
			return &stakingtypes.MsgUpdateParams{Authority: governance, Params: params}
		}
	}
	for name, change := range map[string]func(*chain) sdk.Msg{
		"a shorter unbonding period": unbondIn(unbonding - 1),
		"one that outlasts evidence": unbondIn(unbonding + 1),
		"no room for evidence": func(c *chain) sdk.Msg {
			params := c.state().ConsensusParams()
			params.Evidence.MaxBytes = 0
			return &consensustypes.MsgUpdateParams{Authority: governance, Block: params.Block, Validator: params.Validator, Abci: params.Abci, Evidence: params.Evidence}
		},
		"no penalty": func(c *chain) sdk.Msg {
			params, err := c.app.SlashingKeeper.GetParams(c.state())
			require.NoError(c, err)
			params.SlashFractionDoubleSign = math.LegacyZeroDec()
			return &slashingtypes.MsgUpdateParams{Authority: governance, Params: params}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, oldSet)
			c.do(plan(t, listOf(listedSet), types.Rules{}))
			require.ErrorContains(t, c.try(change(c)), "until changeover 1 has settled")
			c.complete(listedSet)
			c.do(plan(t, &types.StakingTerms{}, types.Rules{}))
			c.do(&types.MsgCancel{Authority: governance})
			require.ErrorContains(t, c.try(change(c)), "until changeover 1 has settled")
			c.do(unbondIn(unbonding)(c))

			c.now = c.now.Add(unbonding)
			c.blocks(3)
			c.do(change(c))
		})
	}
}

func TestAChangeoverFromBeforeItsLiabilityWasRecordedHoldsTheOldStakeToo(t *testing.T) {
	c := newChain(t, oldSet)
	c.handOver(listOf(listedSet), listedSet)
	sections, err := c.app.Modules.ExportGenesis(c.state(), c.app.Codec)
	require.NoError(t, err)
	var genesis types.GenesisState
	c.app.Codec.MustUnmarshalJSON(sections[types.ModuleName], &genesis)
	genesis.Changeovers[0].Liability = 0
	sections[types.ModuleName] = c.app.Codec.MustMarshalJSON(&genesis)
	appState, err := json.Marshal(sections)
	require.NoError(t, err)
	c = startChain(t, appState, c.state().ConsensusParams(), c.height+1, c.now)
	c.block()

	params, err := c.app.StakingKeeper.GetParams(c.state())
	require.NoError(t, err)
	params.UnbondingTime = time.Hour
	require.ErrorContains(t, c.try(&stakingtypes.MsgUpdateParams{Authority: governance, Params: params}), "until changeover 1 has settled")
}
