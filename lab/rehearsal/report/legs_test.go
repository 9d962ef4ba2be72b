package report

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachPaymentCountsTowardsTheSlowestOfOneHandoff(t *testing.T) {
	r, _ := concludeOn(t, "route")
	var slowest []float64
	for _, leg := range r.Legs {
		slowest = append(slowest, *leg.Slowest)
		require.Greater(t, *leg.Took, *leg.QuorumReady)
	}
	require.Equal(t, max(*r.Payments.SlowestFromSwitch, r.Payments.Wait.Before.Max), max(slices.Max(slowest), r.Payments.Wait.Before.Max))
	require.Less(t, slices.Min(slowest), slices.Max(slowest), "though their switch windows overlap")
}

func TestEachFigureIsThatOfTheWorstHandoff(t *testing.T) {
	leg := func(gap, rate, ready float64, wait Wait) Leg {
		return Leg{HandoffHeight: new(int64(1)), Gap: &gap, Rate: &rate, QuorumReady: &ready, LastRecovered: &gap, Wait: &wait}
	}
	r := Report{Legs: []Leg{leg(1, 40, 9, Wait{1, 2, 3}), leg(5, 50, 2, Wait{2, 2, 2}), leg(2, 45, 3, Wait{1, 4, 8})}}
	r.takeTheWorst()
	require.Equal(t, []float64{5, 40, 9, 5}, []float64{*r.BlockGap.Handoff, *r.Payments.Rate.Switch, *r.Sync.QuorumReady, *r.Links.LastRecovered})
	require.Equal(t, Wait{2, 4, 8}, *r.Payments.Wait.Switch)

	r.Legs[1].Gap, r.Legs[1].linkLost = nil, true
	r.takeTheWorst()
	require.Nil(t, r.BlockGap.Handoff)
	require.Nil(t, r.Links.LastRecovered)
}
