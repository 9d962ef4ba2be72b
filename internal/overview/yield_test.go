package overview

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestTheYieldCountsAnOverlapWhoseSeatsAreNotStaked(t *testing.T) {
	list := &Plan{Source: List, List: &types.ListTerms{Pay: types.Fraction{Numerator: 1, Denominator: 5}}}
	back := PlanOf(types.Plan{Rules: types.Rules{Overlap: new(time.Hour)}})
	require.Equal(t, "The stakers' share of the inflation is 80% now, at least 95% during the overlap, and 100% after it.", YieldChange(list, back))
	list.Overlap, list.OverlapPay = back.Overlap, back.OverlapPay
	require.Contains(t, YieldChange(list, list), "is 80% now, at least 76% during the overlap, and 80% after it")
	require.Equal(t, "Every staker's yield falls by up to 20%.", YieldChange(&Plan{Source: Staking}, list))
}
