package handoff_test

import (
	"math/rand/v2"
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
		"a notice that leaves a quorum":    {phase: handoff.Planned, leaving: []int{0, 2}},
		"notices that leave none":          {phase: handoff.Planned, leaving: []int{1, 2}, want: []int{2}},
		"a notice beside a crash":          {phase: handoff.Planned, leaving: []int{1}, silent: []int{2}, want: []int{1}},
		"shedding would not help":          {phase: handoff.Planned, leaving: []int{0, 3}},
		"a notice beyond the cap":          {phase: handoff.Planned, shed: []int{1}, leaving: []int{2}, silent: []int{0}, want: []int{1}},
		"notices, with no plan":            {phase: handoff.Cancelled, leaving: []int{1, 2}},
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
			require.Equal(t, addresses(c.want...), shedding.Next(sheddingTheSilent, handoff.Progress{Phase: c.phase}, handoff.View{
				Now: at(1000), Silences: each(at(1000-c.silentFor), c.silent...), Heartbeats: each(at(998), c.heartbeats...), Leaving: addresses(c.leaving...),
			}))
		})
	}
}

func TestByDefaultOnlyANoticeSheds(t *testing.T) {
	s := handoff.Shedding{Offered: set(10, 15, 20, 55), Allowance: 33}
	for silentFor, want := range map[int64][]int{599: nil, 600: {0}, 1_000_000: {0}} {
		view := handoff.View{Now: at(1_000_000), Old: s.Offered, Silences: each(at(1_000_000-silentFor), 0, 1), Leaving: addresses(0)}
		require.Equal(t, addresses(want...), s.Next(defaults, handoff.Progress{Phase: handoff.AwaitingReadiness}, view))
		seats, _ := s.Held(defaults, handoff.AwaitingReadiness, view, s.Offered)
		require.Equal(t, s.Offered.Without(addresses(want...)), seats, "during a hold")
	}
}

func TestByDefaultAHoldThatRunsOutShedsOnlyOnNotice(t *testing.T) {
	s, live := handoff.Shedding{Offered: set(40, 30, 30)}, addresses(1, 2)
	view := handoff.View{Now: at(1_000_000), Old: set(20, 30, 30), Silences: each(at(0), 0)}
	require.Empty(t, s.InsteadOfStalling(defaults, view, live))
	require.Equal(t, addresses(0), s.InsteadOfStalling(sheddingTheSilent, view, live))
	view.Leaving = addresses(0)
	require.Equal(t, addresses(0), s.InsteadOfStalling(defaults, view, live))
}

// Validators give notice, fall silent and return, and stake comes and goes, in any order.
func TestSheddingKeepsWithinItsCapWhileStakeMoves(t *testing.T) {
	for seed := range uint64(500) {
		draws, rules := rand.New(rand.NewPCG(seed, 0)), sheddingTheSilent
		rules.ShedCap = handoff.Fraction{Numerator: 1, Denominator: 2 + draws.Int64N(4)}
		powers := make([]int64, 8)
		for n := range powers {
			powers[n] = 1 + draws.Int64N(1000)
		}
		s := handoff.Shedding{Offered: set(powers...)}
		seats, least := s.Offered, s.Offered.Total()
		s.Allowance = rules.ShedCap.Of(least)
		for step := range 60 {
			view := handoff.View{Now: at(1000), Old: seats, Leaving: addresses(draws.IntN(8), draws.IntN(8)), Heartbeats: each(at(999), draws.IntN(24))}
			view.Silences = each(at(0), draws.IntN(8), draws.IntN(8))
			m := s.Offered[draws.IntN(len(s.Offered))]
			if m.Power = []int64{0, 1 + m.Power/2, 1 + m.Power/10, m.Power, m.Power + 100}[draws.IntN(5)]; m.Power > 0 || len(s.Offered) > 1 {
				s.Offered = s.Offered.Apply([]handoff.Member{m})
			}
			before, most := s.Shed, rules.ShedCap.Of(s.Offered.Total())
			if s.Shed = s.Next(rules, handoff.Progress{Phase: handoff.AwaitingReadiness}, view); len(s.Offered.Only(s.Shed).Without(before)) > 0 {
				require.LessOrEqual(t, s.Offered.Only(s.Shed).Total(), min(most, s.Allowance), "seed %d, step %d", seed, step)
			}
			s.Shed = s.InsteadOfStalling(rules, view, s.Offered.Without(view.Leaving).Addresses())

			seats, least = handoff.Shedding{Offered: s.Offered, Shed: before}.Seats(rules, seats, s.Shed), min(least, s.Offered.Total())
			require.NoError(t, seats.Validate())
			require.GreaterOrEqual(t, seats.Total(), least-rules.ShedCap.Of(least), "seed %d, step %d", seed, step)
			require.Equal(t, s.Offered.Without(s.Shed), seats.Without(s.Shed))
			for _, filled := range seats.Only(s.Shed) {
				offered, _ := s.Offered.Find(filled.Address)
				require.LessOrEqual(t, filled.Power, offered.Power)
				require.LessOrEqual(t, seats.Total(), s.Offered.Total()-most, "the shed fill no more than is lacking")
			}
		}
	}
}
