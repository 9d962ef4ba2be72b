package load

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestProbesRunFromArmingToTheEndOfEachSwitchWindow(t *testing.T) {
	var w window
	for _, step := range []struct {
		second, height, handoff int64
		phase                   types.Phase
		want                    bool
	}{
		{1, 1, 0, types.PhaseAwaitingReadiness, false},
		{2, 2, 8, types.PhaseArmed, true},
		{3, 3, 0, types.PhaseAwaitingReadiness, false}, // the gate closed again
		{9, 9, 10, types.PhaseCommitted, true},
		{100, 10, 10, types.PhaseCommitted, true}, // L took its time
		{159, 69, 10, types.PhaseSwitched, true},
		{161, 71, 10, types.PhaseSwitched, false},
		{200, 110, 108, types.PhaseSwitched, true}, // a second handoff, whose arming was missed
	} {
		now := time.Unix(step.second, 0)
		w.update(&types.QueryStatusResponse{Height: step.height, Changeover: types.Changeover{Phase: step.phase, HandoffHeight: step.handoff}}, now)
		require.Equal(t, step.want, w.open(now), "at %d s", step.second)
	}
}
