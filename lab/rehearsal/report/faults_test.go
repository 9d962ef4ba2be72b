package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

func TestTheHeadlineSaysThatAFaultMissedTheHandoffThatItWasAimedAt(t *testing.T) {
	r, out := conclude(t)
	run, err := history.Load(record.Dir(out))
	require.NoError(t, err)
	at := func(blocks int64) time.Time { return run.Main.SeenAt(*r.HandoffHeight + blocks) }
	for name, c := range map[string]struct {
		at           string
		began, ended time.Time
		missed       bool
	}{
		"across the switch":            {"handoff-2blocks", at(-2), at(5), false},
		"over before L, which it held": {"handoff-1blocks", at(-1), at(-1).Add(time.Millisecond), false},
		"early, but for good":          {"handoff-2blocks", at(-9), time.Time{}, false},
		"at an arming that was undone": {"handoff-2blocks", at(-9), at(-6), true},
		"too late":                     {"handoff-1blocks", at(2), at(5), true},
		"aimed at something else":      {"planned", at(-9), at(-6), false},
	} {
		run.Faults = []*history.Fault{{PlannedFault: record.PlannedFault{At: c.at, Do: "partition", Who: "new:25%"}, Began: c.began, Ended: c.ended}}
		r.Faults = faults(run)
		require.Equal(t, c.missed, r.Faults[0].MissedHandoff, name)
		if c.missed {
			require.Contains(t, r.Headline(), `"partition new:25%" was not in force at the handoff`)
		} else {
			require.Equal(t, r.ending(), r.Headline())
		}
	}
}
