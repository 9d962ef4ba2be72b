package relayer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestAsleep(t *testing.T) {
	type history = []types.Changeover
	planned, cancelled := types.Changeover{Phase: types.PhasePlanned}, types.Changeover{Phase: types.PhaseCancelled}
	armed := types.Changeover{Phase: types.PhaseArmed, HandoffHeight: 100}
	switched := func(at int64) types.Changeover {
		return types.Changeover{Phase: types.PhaseSwitched, HandoffHeight: at}
	}
	for name, c := range map[string]struct {
		history  history
		height   int64
		handoffs int
		want     bool
	}{
		"before any plan":                {nil, 10, 1, false},
		"from approval":                  {history{planned}, 10, 1, true},
		"an expected L does not count":   {history{armed}, 900, 1, true},
		"one block early":                {history{switched(100)}, 149, 1, true},
		"on time":                        {history{switched(100)}, 150, 1, false},
		"between the legs of a route":    {history{switched(100)}, 900, 2, true},
		"counts from the last leg":       {history{switched(100), switched(900)}, 949, 2, true},
		"a cancelled plan is no handoff": {history{cancelled, switched(100)}, 150, 1, false},
		"nothing is left to wait for":    {history{cancelled}, 10, 1, false},
	} {
		require.Equal(t, c.want, asleep(c.history, c.height, c.handoffs, 50), name)
	}
}
