package keeper

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"example.org/changeover/x/changeover/types"
)

func TestAChainIsChangingHandsFromArmingUntilAMinuteAfterTheSwitch(t *testing.T) {
	now := time.Now()
	for phase, want := range map[types.Phase]bool{
		types.PhaseAwaitingReadiness: false, types.PhaseArmed: true, types.PhaseCommitted: true, types.PhaseSwitched: true, types.PhaseCancelled: false,
	} {
		assert.Equal(t, want, changingHands(types.Changeover{Phase: phase, SwitchTime: now}, now), phase)
	}
	assert.False(t, changingHands(types.Changeover{Phase: types.PhaseSwitched, SwitchTime: now}, now.Add(time.Minute)))
}
