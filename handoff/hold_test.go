package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"changeover/handoff"
)

func TestAnUpdateWithoutALiveQuorumIsHeldForABoundedTime(t *testing.T) {
	require.False(t, defaults.Hold(set(2, 1, 1), roll(0, 1), 0))
	require.True(t, defaults.Hold(set(1, 1, 1), roll(0, 1), time.Hour-1))
	require.False(t, defaults.Hold(set(1, 1, 1), roll(0, 1), time.Hour))
}

func TestSilenceOutweighsAnEarlierHeartbeat(t *testing.T) {
	view := handoff.View{
		Heartbeats: each(at(95), 1, 2, 3),
		Silences:   handoff.Silences{address(2): at(97), address(3): at(90), address(4): at(90)},
	}
	require.Equal(t, roll(0, 1, 3), view.Live(roll(0)))
}
