package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func TestAnUpdateWithoutALiveQuorumIsHeldHoweverLong(t *testing.T) {
	require.Empty(t, handoff.Hold(set(2, 1, 1), addresses(0, 1), nil, epoch))
	waiting := handoff.Hold(set(1, 1, 1), addresses(0, 1), nil, epoch)
	require.Equal(t, handoff.Absentees{address(2): epoch}, waiting)
	require.Equal(t, waiting, handoff.Hold(set(1, 1, 2), addresses(0, 1), waiting, epoch.Add(1000*time.Hour)))
}

func TestEachAbsenteeHasItsOwnTime(t *testing.T) {
	later := epoch.Add(time.Hour)
	alarm := func(next handoff.Set) time.Time {
		return defaults.HeldUntil(next, handoff.Hold(next, addresses(0), handoff.Absentees{address(1): epoch}, later))
	}
	require.Equal(t, later, alarm(set(4, 4, 1)), "a quorum can do without the newcomer")
	require.Equal(t, later.Add(time.Hour), alarm(set(4, 4, 4)))
}

func TestSilenceOutweighsAnEarlierHeartbeat(t *testing.T) {
	view := handoff.View{
		Heartbeats: each(at(95), 1, 2, 3),
		Silences:   handoff.Silences{address(2): at(97), address(3): at(90), address(4): at(90)},
	}
	require.Equal(t, addresses(0, 1, 3), view.Live(addresses(0)))
}

func TestAResignationWaitsExactlyIfItsUpdateWouldBeHeld(t *testing.T) {
	for _, whole := range []handoff.Set{set(1), set(1, 1, 1, 1), set(5, 1, 1), set(3, 3, 2, 1, 1, 1)} {
		for present := range 1 << len(whole) {
			live := handoff.AddressSet{}
			for n := range whole {
				live[address(n)] = present>>n&1 == 1
			}
			for n := range whole {
				rest := whole.Without(addresses(n))
				require.Equal(t, len(rest) == 0 || len(handoff.Hold(rest, live, nil, epoch)) > 0, whole.Needed(live)[address(n)], "%v, %b, %d", whole, present, n)
			}
		}
	}
}
