package changeover_test

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	stakingtypes "github.com/cosmos/cosmos-sdk/x/staking/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func (c *chain) accuse(kind abci.MisbehaviorType, name string, power, height int64, at time.Time) {
	c.evidence = append(c.evidence, abci.Misbehavior{
		Type: kind, Validator: abci.Validator{Address: consAddress(name), Power: power}, Height: height, Time: at,
	})
}

func TestOldStakeAnswersForOldKeysUntilSettled(t *testing.T) {
	for _, kind := range []abci.MisbehaviorType{abci.MisbehaviorType_DUPLICATE_VOTE, abci.MisbehaviorType_LIGHT_CLIENT_ATTACK} {
		t.Run(kind.String(), func(t *testing.T) {
			h := switched(t, newSet)
			changeover := h.status().Changeover
			h.do(stakingtypes.NewMsgUndelegate(account("old2").String(), operator("old2").String(), stake(25)))

			h.now = h.now.Add(unbonding - time.Minute)
			h.accuse(kind, "old1", 30, changeover.HandoffHeight, changeover.SwitchTime)
			h.accuse(kind, "old2", 25, changeover.HandoffHeight, changeover.SwitchTime)
			h.block()

			require.Equal(t, types.PhaseSwitched, h.phase())
			require.True(t, h.validator("old1").Jailed)
			require.Equal(t, stake(30).Amount.MulRaw(95).QuoRaw(100), h.validator("old1").Tokens)
			fleeing, err := h.app.StakingKeeper.GetUnbondingDelegation(h.state(), account("old2"), operator("old2"))
			require.NoError(t, err)
			require.Equal(t, stake(25).Amount.MulRaw(95).QuoRaw(100), fleeing.Entries[0].Balance)
			h.requireActive(newSet)
		})
	}
}

func TestASharedKeyAnswersWithTheStakeThatBackedTheHeight(t *testing.T) {
	h := switched(t, powers{"old4": 20, "new1": 80})
	handoff := h.status().Changeover.HandoffHeight
	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, handoff+1, h.now)
	h.block()
	require.False(t, h.validator("old4").Jailed)

	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, handoff, h.now)
	h.block()
	require.True(t, h.validator("old4").Jailed)
}

func TestEvidenceAgainstAValidatorThatStakingHasForgottenFailsNoBlock(t *testing.T) {
	h := switched(t, newSet)
	h.do(stakingtypes.NewMsgUndelegate(account("old4").String(), operator("old4").String(), stake(20)))
	h.block()
	h.now = h.now.Add(unbonding)
	h.block()
	_, err := h.app.StakingKeeper.GetValidator(h.state(), operator("old4"))
	require.ErrorIs(t, err, stakingtypes.ErrNoValidatorFound)

	h.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "old4", 20, 5, h.now)
	h.block()
}
