package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
)

func TestWindows(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(second), 0) }
	leg := func(approved, handoff int) *history.Leg {
		return &history.Leg{Approved: at(approved), Handoff: &history.Block{Seen: at(handoff)}}
	}
	for name, c := range map[string]struct {
		legs []*history.Leg
		want [4]float64 // seconds of a load of 300, before, syncing, switching and after
	}{
		"no plan":         {nil, [4]float64{300, 0, 0, 0}},
		"no handoff":      {[]*history.Leg{{Approved: at(20)}}, [4]float64{20, 280, 0, 0}},
		"a slow sync":     {[]*history.Leg{leg(20, 100)}, [4]float64{20, 50, 90, 140}},
		"a quick sync":    {[]*history.Leg{leg(40, 50)}, [4]float64{40, 0, 90, 190}},
		"two close by":    {[]*history.Leg{leg(20, 100), leg(110, 130)}, [4]float64{20, 50, 120, 110}},
		"two, well apart": {[]*history.Leg{leg(10, 50), leg(150, 200)}, [4]float64{10, 30, 180, 80}},
	} {
		got := byWindow(&history.Run{Legs: c.legs}, func(w window) *float64 { return seconds(w.overlap(history.Span{From: at(0), To: at(300)})) })
		require.Equal(t, c.want, [4]float64{*got.Before, *got.Sync, *got.Switch, *got.After}, name)
	}
}

func TestTheWalletsShortagesAreToldApart(t *testing.T) {
	var w Wallets
	require.Empty(t, w.shortages())
	for _, saved := range []int{10_200, 12_000, 14_500, 60_100} {
		w.noteLate(time.Duration(saved) * time.Millisecond)
	}
	require.Equal(t, 4, w.Late)
	require.Equal(t, [][2]float64{{10, 15}, {60, 61}}, w.Short)
	require.Contains(t, w.shortages(), "short of CPU at 10–15 s")
}
