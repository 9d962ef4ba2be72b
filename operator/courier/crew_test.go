package courier

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatSurveysNoLongerListIsDroppedLateOrForRoom(t *testing.T) {
	c := newCrew(4, func(ctx context.Context, _ string) { <-ctx.Done() })
	defer c.dismiss()
	muster := func(whole bool, listed ...string) []string {
		for _, m := range c.members {
			m.listed = m.listed.Add(-dismissAfter/3 - time.Second)
		}
		c.muster(t.Context(), listed, whole)
		return slices.Sorted(maps.Keys(c.members))
	}
	muster(true, "a", "b")
	require.Equal(t, []string{"a", "b", "c", "d"}, muster(true, "c", "d"))
	require.Equal(t, []string{"c", "d", "e", "f"}, muster(true, "e", "f"))
	muster(true, "e")
	require.Len(t, muster(false, "e"), 4, "a survey that failed says nothing of the rest")
	require.Equal(t, []string{"e"}, muster(true, "e"))
}
