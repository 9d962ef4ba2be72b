package handoff_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestShedding(t *testing.T) {
	for name, c := range map[string]struct {
		phase                             handoff.Phase
		shed, silent, heartbeats, leaving []int
		silentFor                         int64
		want                              []int
	}{
		"silent for long enough":           {phase: handoff.AwaitingReadiness, silent: []int{0}, silentFor: 600, want: []int{0}},
		"not yet":                          {phase: handoff.AwaitingReadiness, silent: []int{0}, silentFor: 599},
		"a notice, at once":                {phase: handoff.Planned, leaving: []int{0}, want: []int{0}},
		"a notice beyond the cap":          {phase: handoff.Planned, shed: []int{2}, leaving: []int{1}, want: []int{2}},
		"a notice, with no plan":           {phase: handoff.Cancelled, leaving: []int{0}},
		"the largest that fit":             {phase: handoff.AwaitingReadiness, silent: []int{0, 1, 2, 3}, silentFor: 600, want: []int{0, 2}},
		"the cap counts earlier ones":      {phase: handoff.Armed, shed: []int{1}, silent: []int{2}, silentFor: 600, want: []int{1}},
		"a heartbeat reinstates":           {phase: handoff.AwaitingReadiness, shed: []int{0, 1}, heartbeats: []int{1}, want: []int{0}},
		"a heartbeat keeps a place":        {phase: handoff.AwaitingReadiness, silent: []int{0}, heartbeats: []int{0}, silentFor: 600},
		"beyond the cap, none return":      {phase: handoff.AwaitingReadiness, shed: []int{1, 3}, want: []int{1, 3}},
		"and no more are shed":             {phase: handoff.AwaitingReadiness, shed: []int{3}, silent: []int{0}, silentFor: 600, want: []int{3}},
		"out of the source's set":          {phase: handoff.AwaitingReadiness, shed: []int{9}, silent: []int{2}, silentFor: 600, want: []int{2, 9}},
		"only during a plan":               {phase: handoff.Switched, silent: []int{0}, silentFor: 600},
		"a cancellation reinstates nobody": {phase: handoff.Cancelled, shed: []int{0}, silent: []int{1}, silentFor: 600, want: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			shedding := handoff.Shedding{Offered: set(10, 15, 20, 55), Shed: addresses(c.shed...), Allowance: 33}
			require.Equal(t, addresses(c.want...), shedding.Next(defaults, c.phase, handoff.View{
				Now: at(1000), Silences: each(at(1000-c.silentFor), c.silent...), Heartbeats: each(at(998), c.heartbeats...), Leaving: addresses(c.leaving...),
			}))
		})
	}
}
