package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestAnUpdateWithoutALiveQuorumIsHeldForABoundedTime(t *testing.T) {
	require.Empty(t, defaults.Hold(set(2, 1, 1), addresses(0, 1), nil, epoch))
	waiting := defaults.Hold(set(1, 1, 1), addresses(0, 1), nil, epoch)
	require.Equal(t, handoff.Absentees{address(2): epoch}, waiting)
	require.Equal(t, waiting, defaults.Hold(set(1, 1, 2), addresses(0, 1), waiting, epoch.Add(time.Hour-1)))
	require.Empty(t, defaults.Hold(set(1, 1, 2), addresses(0, 1), waiting, epoch.Add(time.Hour)))
}

func TestEachAbsenteeHasItsOwnTime(t *testing.T) {
	later := epoch.Add(time.Hour)
	waiting := handoff.Absentees{address(1): epoch}
	require.Empty(t, defaults.Hold(set(4, 4, 1), addresses(0), waiting, later), "a quorum can do without the newcomer")

	waiting = defaults.Hold(set(4, 4, 4), addresses(0), waiting, later)
	require.Equal(t, later.Add(time.Hour), defaults.HeldUntil(set(4, 4, 4), waiting))
}

func TestSilenceOutweighsAnEarlierHeartbeat(t *testing.T) {
	view := handoff.View{
		Heartbeats: each(at(95), 1, 2, 3),
		Silences:   handoff.Silences{address(2): at(97), address(3): at(90), address(4): at(90)},
	}
	require.Equal(t, addresses(0, 1, 3), view.Live(addresses(0)))
}
