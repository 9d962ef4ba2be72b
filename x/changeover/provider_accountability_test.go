package changeover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

// With slashing wired to the stock consumer keeper, it is slashed again and again and never jailed.
func TestDowntimeDuringAPlanIsPunishedOnce(t *testing.T) {
	h := awaitingReadiness(t, newSet, types.Rules{ShedCap: types.Fraction{Denominator: 1}})
	h.down["old4"] = true
	h.blocks(3 * downtimeWindow)
	require.True(t, h.validator("old4").Jailed)
	require.Equal(t, 1, h.countEvents("slash"))
	h.requireActive(powers{"old1": 30, "old2": 25, "old3": 25})
	require.Zero(t, h.reportsSent())
}

func TestANewValidatorsDowntimeIsReportedToTheProviderOnce(t *testing.T) {
	h := switched(t, newSet)
	h.down["new4"] = true
	h.blocks(3 * downtimeWindow)
	require.EqualValues(t, 1, h.reportsSent())
	require.Equal(t, 1, h.countEvents("consumer_slash_request"))
}

func TestAValidatorStillSyncingAtLHasItsGrace(t *testing.T) {
	late := func(t *testing.T) *providerStore {
		h := awaitingReadiness(t, newSet, types.Rules{Patience: 1})
		h.down["new4"] = true
		h.startBeating(powers{"new1": 40, "new2": 30, "new3": 20})
		h.until(types.PhaseSwitched)
		h.blocks(3 * downtimeWindow)
		require.Zero(t, h.reportsSent())
		return h
	}
	t.Run("until its time is up", func(t *testing.T) {
		h := late(t)
		h.now = h.now.Add(time.Hour)
		h.blocks(downtimeWindow)
		require.EqualValues(t, 1, h.reportsSent())
	})
	t.Run("until it first signs", func(t *testing.T) {
		h := late(t)
		delete(h.down, "new4")
		h.block()
		h.down["new4"] = true
		h.blocks(downtimeWindow)
		require.EqualValues(t, 1, h.reportsSent())
	})
}

func TestAProviderValidatorThatIsShedStaysOutThroughTheProvidersUpdates(t *testing.T) {
	h := switched(t, newSet)
	clear(h.beating)
	h.do(plan(t, &types.StakingTerms{}, shedSoon))
	h.down["new2"] = true
	h.blocks(14)
	for _, power := range []int64{31, 0, 90} {
		h.update(powers{"new2": power})
		h.blocks(3)
		h.requireActive(powers{"new1": 40, "new3": 20, "new4": 10})
	}
	require.EqualValues(t, 90, h.status().ShedPower)
}
