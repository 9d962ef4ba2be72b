package web

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALongSeriesStaysSmallAndKeepsItsExtremes(t *testing.T) {
	var s Series
	const week = 7 * 24 * 3600
	for i := range int64(week) {
		s.Add(time.Unix(i, 0), 1+map[int64]float64{1000: 58, 2000: -1}[i])
	}
	require.LessOrEqual(t, len(s.Times), mostPoints)
	require.True(t, slices.IsSorted(s.Times))
	require.EqualValues(t, 1000, s.Times[slices.Index(s.Values, 59)])
	require.Contains(t, s.Values, 0.0)
	require.EqualValues(t, week-1, s.Times[len(s.Times)-1])
}
