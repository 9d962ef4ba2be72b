package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestRulesOutOfRangeAreNamed(t *testing.T) {
	share := func(n, d int64) handoff.Fraction { return handoff.Fraction{Numerator: n, Denominator: d} }
	require.NoError(t, defaults.Validate())
	require.NoError(t, handoff.Rules{ShedCap: share(0, 1)}.WithDefaults().Validate())

	for complaint, rules := range map[string]handoff.Rules{
		"margin is 2/3":        {Margin: share(2, 3)},
		"margin is 4/3":        {Margin: share(4, 3)},
		"margin is 1/0":        {Margin: share(1, 0)},
		"margin is -9/-10":     {Margin: share(-9, -10)},
		"shed cap is 2/3":      {ShedCap: share(2, 3)},
		"arming blocks is 2":   {ArmingBlocks: 2},
		"heartbeat life is 1h": {HeartbeatLife: time.Hour},
		"max absent proposers": {MaxAbsentProposers: -1},
		"patience (-1s)":       {Patience: -time.Second},
	} {
		require.ErrorContains(t, rules.WithDefaults().Validate(), complaint)
	}
}
