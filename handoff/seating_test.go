package handoff_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

// Thirty newcomers of one power, of which nine are absent. The gate is armed, and this block is to return the swap.
func TestSeating(t *testing.T) {
	outsider := func(power int64) handoff.Set { return handoff.Set{{Address: address(999), Power: power}} }
	early := func(validators ...int) handoff.Set {
		return set(slices.Repeat([]int64{1}, 30)...).Only(addresses(validators...))
	}
	for name, c := range map[string]struct {
		old                 handoff.Set
		absent, deadInBoth  []int
		unheardFor, deadFor int64
		shedCap             handoff.Fraction
		want                handoff.Phase
		early               handoff.Set
		passed              []int
	}{
		"no long run":                {absent: []int{0, 1, 2, 3, 10, 11, 12, 13, 20}, want: handoff.Committed},
		"a later run":                {absent: span(10, 19), want: handoff.Committed, passed: span(10, 19)},
		"only long runs are shed":    {absent: append(span(10, 17), 20, 21), want: handoff.Committed, passed: span(10, 17)},
		"the first turns":            {absent: span(0, 9), want: handoff.Armed, early: early(9, 10, 11)},
		"a small old set":            {old: outsider(199), absent: span(0, 9), want: handoff.Armed, early: early(9, 10, 11)},
		"the smallest old set":       {old: outsider(1), absent: span(0, 9), want: handoff.Armed, early: early(9, 10, 11)},
		"a run round the end":        {absent: []int{0, 1, 2, 3, 29}, want: handoff.Committed, passed: []int{0, 1, 2, 3, 29}},
		"the seats are taken":        {old: outsider(1000).Apply(early(9)), absent: span(0, 9), want: handoff.Committed, passed: span(0, 9)},
		"one that died in a seat":    {old: outsider(1000).Apply(early(8)), absent: span(0, 9), want: handoff.Armed, early: early(9, 10, 11)},
		"heard from too lately":      {absent: span(10, 19), unheardFor: 599, want: handoff.AwaitingReadiness},
		"beyond the cap":             {absent: span(10, 19), shedCap: handoff.Fraction{Numerator: 1, Denominator: 4}, want: handoff.Committed},
		"dead in both sets, first":   {old: outsider(1000).Apply(early(span(0, 9)...)), absent: span(0, 9), deadInBoth: span(0, 9), want: handoff.AwaitingReadiness},
		"and seated past shed_after": {old: outsider(1000).Apply(early(span(0, 9)...)), absent: span(0, 9), deadInBoth: span(0, 9), deadFor: 600, want: handoff.Committed},
	} {
		t.Run(name, func(t *testing.T) {
			view := handoff.View{
				Now: at(1000), Old: c.old, New: set(slices.Repeat([]int64{7}, 30)...), Silences: each(at(1000-cmp.Or(c.deadFor, 100)), c.deadInBoth...),
				Heartbeats: each(at(998), slices.DeleteFunc(span(0, 30), func(n int) bool { return slices.Contains(c.absent, n) })...),
				Unheard:    each(at(400), c.absent...),
			}
			if c.old == nil {
				view.Old = outsider(1000)
			}
			if c.unheardFor != 0 {
				view.Unheard = each(at(1000-c.unheardFor), c.absent...)
			}
			armed := handoff.Progress{Phase: handoff.Armed, ArmedHeight: 994, Handoff: 1001, PeakTime: at(0).Time}
			require.Equal(t, handoff.Progress{Phase: handoff.Committed, Handoff: 1001}, armed.Advance(defaults, view), "the default passes nobody over")

			next := armed.Advance(handoff.Rules{ShedCap: c.shedCap, ShedAfter: sheddingTheSilent.ShedAfter}.WithDefaults(), view)
			require.Equal(t, c.want, next.Phase)
			require.Equal(t, c.early, next.Early)
			require.Equal(t, addresses(c.passed...).Sorted(), next.PassedOver.Sorted())
			if c.want == handoff.Armed {
				require.EqualValues(t, 1002, next.Handoff)
			}
		})
	}
}

func TestEarlySeatsHaveAHundredthOfTheOldPowerAtMost(t *testing.T) {
	early := set(1, 1, 1, 1).Without(addresses(0))
	for power := int64(1); power < 400; power++ {
		seated, scaled := set(power).WithEarly(early)
		require.Equal(t, power < 300, scaled)
		require.GreaterOrEqual(t, seated[0].Power, 100*early.Total())
	}
}
