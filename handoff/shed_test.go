package handoff_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestShedding(t *testing.T) {
	for name, c := range map[string]struct {
		phase                    handoff.Phase
		shed, silent, heartbeats []int
		silentFor                int64
		want                     []int
	}{
		"silent for long enough":           {phase: handoff.AwaitingReadiness, silent: []int{0}, silentFor: 10, want: []int{0}},
		"not yet":                          {phase: handoff.AwaitingReadiness, silent: []int{0}, silentFor: 9},
		"the largest that fit":             {phase: handoff.AwaitingReadiness, silent: []int{0, 1, 2, 3}, silentFor: 10, want: []int{0, 2}},
		"the cap counts earlier ones":      {phase: handoff.Armed, shed: []int{1}, silent: []int{2}, silentFor: 10, want: []int{1}},
		"a heartbeat reinstates":           {phase: handoff.AwaitingReadiness, shed: []int{0, 1}, heartbeats: []int{1}, want: []int{0}},
		"a heartbeat keeps a place":        {phase: handoff.AwaitingReadiness, silent: []int{0}, heartbeats: []int{0}, silentFor: 10},
		"beyond the cap, none return":      {phase: handoff.AwaitingReadiness, shed: []int{1, 3}, want: []int{1, 3}},
		"and no more are shed":             {phase: handoff.AwaitingReadiness, shed: []int{3}, silent: []int{0}, silentFor: 10, want: []int{3}},
		"out of the source's set":          {phase: handoff.AwaitingReadiness, shed: []int{9}, silent: []int{2}, silentFor: 10, want: []int{2, 9}},
		"only during a plan":               {phase: handoff.Switched, silent: []int{0}, silentFor: 10},
		"a cancellation reinstates nobody": {phase: handoff.Cancelled, shed: []int{0}, silent: []int{1}, silentFor: 10, want: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			shedding := handoff.Shedding{Offered: set(10, 15, 20, 55), Shed: addresses(c.shed...), Allowance: 33}
			require.Equal(t, addresses(c.want...), shedding.Next(defaults, c.phase, handoff.View{
				Now: at(100), Silences: each(at(100-c.silentFor), c.silent...), Heartbeats: each(at(98), c.heartbeats...),
			}))
		})
	}
}
