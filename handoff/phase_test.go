package handoff_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

// story runs a changeover block by block, with heartbeats from whoever is up.
type story struct {
	*testing.T
	handoff.Progress
	view handoff.View
	up   []int
}

func begin(t *testing.T, next handoff.Set) *story {
	return &story{
		T:        t,
		Progress: handoff.Progress{Phase: handoff.Planned, PeakTime: epoch},
		view:     handoff.View{Now: at(0), Old: set(1), New: next, Heartbeats: handoff.Heartbeats{}},
	}
}

func (s *story) blocks(count int, want handoff.Phase) {
	s.Helper()
	for range count {
		s.view.Now = at(s.view.Now.Height + 1)
		for _, n := range s.up {
			s.view.Heartbeats[address(n)] = at(s.view.Now.Height - 3)
		}
		for validator, named := range s.view.Heartbeats {
			if defaults.Expired(named, s.view.Now) {
				delete(s.view.Heartbeats, validator)
			}
		}
		s.Progress = s.Advance(defaults, s.view)
		require.Equal(s, want, s.Phase, "at height %d", s.view.Now.Height)
	}
}

func TestTheLifeOfAChangeover(t *testing.T) {
	s := begin(t, nil)
	s.blocks(5, handoff.Planned)
	s.view.New = set(1, 1, 1)
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = span(0, 3)
	s.blocks(6, handoff.Armed)
	require.EqualValues(t, 18, s.Handoff)
	s.blocks(2, handoff.Committed) // H and L
	_, cancelled := s.Cancel()
	require.False(t, cancelled)
	s.up = nil
	s.blocks(100, handoff.Switched)
	require.EqualValues(t, 18, s.Handoff)

	require.Equal(t, handoff.Switched, s.Settle(at(19).Time.Add(time.Hour-1), time.Hour).Phase)
	require.Equal(t, handoff.Settled, s.Settle(at(19).Time.Add(time.Hour), time.Hour).Phase)
}

func TestCancelInTheLastBlockBeforeTheSwap(t *testing.T) {
	s := begin(t, set(1))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = []int{0}
	s.blocks(6, handoff.Armed)
	s.Progress, _ = s.Cancel()
	s.blocks(50, handoff.Cancelled)
	require.Zero(t, s.Handoff)
}

func TestANewHighRestartsPatienceAndChurnDoesNot(t *testing.T) {
	s := begin(t, set(70, 10, 20))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = []int{0}
	s.blocks(100, handoff.AwaitingReadiness)
	s.up = []int{0, 1}
	s.blocks(60, handoff.AwaitingReadiness)
	s.view.New = set(75, 10, 15)
	s.blocks(60, handoff.AwaitingReadiness)
	s.blocks(1, handoff.Armed)
}

func TestALatecomerDoesNotCloseTheGate(t *testing.T) {
	s := begin(t, set(70, 10, 20))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = []int{0}
	s.blocks(120, handoff.AwaitingReadiness)
	s.blocks(1, handoff.Armed)
	s.up = []int{0, 1}
	s.blocks(5, handoff.Armed)
	s.blocks(1, handoff.Committed)
}

func TestAnUpdateInBlockHIsChecked(t *testing.T) {
	s := begin(t, set(1, 1))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = []int{0, 1}
	s.blocks(6, handoff.Armed)
	s.view.New = set(1, 1, 1)
	s.blocks(1, handoff.AwaitingReadiness)
	require.Zero(t, s.Handoff)
}

func TestACrashIsCaughtByTheRollCallBeforeItsHeartbeatExpires(t *testing.T) {
	s := begin(t, set(1, 1))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up = []int{0, 1}
	s.blocks(1, handoff.Armed)
	s.up = []int{0}
	s.blocks(5, handoff.Armed)
	s.blocks(1, handoff.AwaitingReadiness)

	// Perhaps it was only slow, so the next confirmation lasts twice as long.
	s.up = []int{0, 1}
	s.blocks(12, handoff.Armed)
	s.blocks(1, handoff.Committed)
}

func TestAFastChainStaysArmedForAsLong(t *testing.T) {
	s := begin(t, set(1))
	s.blocks(5, handoff.AwaitingReadiness)
	s.up, s.view.RecentBlocks = []int{0}, 60
	s.blocks(60, handoff.Armed)
	s.blocks(1, handoff.Committed)
}
