package changeover_test

import (
	"testing"

	storetypes "cosmossdk.io/store/types"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

var fourEqual = powers{"a": 25, "b": 25, "c": 25, "d": 25}

func TestAValidatorThatNoRemovalCanFreeIsNeeded(t *testing.T) {
	c := afterStops(t, fourEqual, "a", "b")
	c.block(c.encode(c.notice("c")))
	for range 10 {
		require.True(t, c.validatorStatus("c").Needed)
		c.block()
	}
	c.startBeating(listedSet)
	c.until(types.PhaseSwitched)
	require.False(t, c.validatorStatus("c").Needed)
	require.True(t, c.validatorStatus("c").MayLeave)
}

func TestALeaverIsNeededWhileAnotherIsDown(t *testing.T) {
	c := afterStops(t, fourEqual)
	require.False(t, c.validatorStatus("b").Needed)
	c.down["a"] = true
	c.blocks(3)
	c.block(c.encode(c.notice("b")))
	for range 10 {
		// The chain may shed the leaver, and the answer must then still be that of CometBFT's own sum.
		var rest, total int64
		for _, v := range c.sets[c.height+1].Validators {
			if total += v.VotingPower; string(v.Address) == string(consAddress("c")) || string(v.Address) == string(consAddress("d")) {
				rest += v.VotingPower
			}
		}
		if 3*rest <= 2*total {
			require.True(t, c.validatorStatus("b").Needed, "at height %d", c.height)
		}
		c.block()
	}
	delete(c.down, "a")
	c.blocks(5)
	require.False(t, c.validatorStatus("b").Needed)
}

func TestAKeyThatNeverHadASeatIsNotToldThatItMayLeave(t *testing.T) {
	c := afterStops(t, fourEqual, "a", "b") // the first has been shed, so it has no seat at the swap
	require.NotEmpty(t, c.status().Shed)
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.False(t, c.validatorStatus("spare").Switched)
	c.until(types.PhaseSwitched)
	spare := c.validatorStatus("spare")
	require.True(t, spare.Unknown)
	require.True(t, spare.Switched)
	require.False(t, spare.MayLeave)
	for name := range fourEqual {
		require.True(t, c.validatorStatus(name).MayLeave, name)
		require.False(t, c.validatorStatus(name).Barred, name)
	}
	for name := range listedSet {
		require.False(t, c.validatorStatus(name).Unknown, name)
	}
}

func TestSentriesAreToldWhileALeaverMustStay(t *testing.T) {
	c := afterStops(t, fourEqual)
	require.False(t, c.validatorStatus("sentry").LeaversStay)
	c.block(c.encode(c.notice("a")), c.encode(c.notice("b")))
	require.True(t, c.validatorStatus("a").MustStay)
	for range 5 {
		require.Equal(t, c.validatorStatus("a").MustStay || c.validatorStatus("b").MustStay, c.validatorStatus("sentry").LeaversStay)
		c.block()
	}
	require.False(t, c.validatorStatus("sentry").LeaversStay)
	c.startBeating(listedSet)
	c.until(types.PhaseCommitted)
	require.True(t, c.validatorStatus("sentry").LeaversStay, "the old set has yet to sign L")
}

func TestAKeyThatIsStruckOffIsToldWhy(t *testing.T) {
	c := afterStops(t, fourEqual)
	c.startBeating(listedSet)
	c.until(types.PhaseSwitched)
	c.blocks(3)
	c.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "listed1", listedSet["listed1"], c.height-1, c.now)
	c.blocks(5)
	require.False(t, c.isActive("listed1"))
	require.True(t, c.validatorStatus("listed1").Barred)
}

func TestAQueryGasLimitDoesNotKeepTheSenderFromAsking(t *testing.T) {
	c := afterStops(t, fourEqual)
	const path = "/changeover.v1.Query/ValidatorStatus"
	request := &abci.RequestQuery{Path: path, Data: must((&types.QueryValidatorStatusRequest{Address: consAddress("a").String()}).Marshal())}
	limited := must(c.app.CreateQueryContext(0, false)).WithGasMeter(storetypes.NewGasMeter(1000))
	require.NotPanics(t, func() { must(c.app.GRPCQueryRouter().Route(path)(limited, request)) })
	require.Panics(t, func() { must(c.app.GRPCQueryRouter().Route(path)(limited.WithTxBytes([]byte{1}), request)) }, "a contract pays for it")
}
