package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A leave with a for is a clean restart. Once it is undone it must excuse no more than a kill does.
func TestALeaveThatWasUndoneExcusesNothingAfterwards(t *testing.T) {
	for _, verb := range []string{"kill", "leave"} { // the first is the control
		restart := func(s *specimen, who []string) { s.inject(verb, who, s.handoff().Seen.Add(time.Second), time.Second) }
		largestTwo := func(s *specimen) []string { return s.nodesOf(s.handoff().NextSet)[:2] }

		t.Run(verb+" of two validators, and a client that never crosses L", func(t *testing.T) {
			s := newSpecimen(t)
			stickClient(s)
			restart(s, largestTwo(s))
			require.True(t, s.fails("2.1"), "2.1 passed")
			require.True(t, s.fails("3.2"), "3.2 passed")
		})
		t.Run(verb+" of the relayer, and a packet that never settles", func(t *testing.T) {
			s := newSpecimen(t)
			hangPacket(s)
			restart(s, []string{s.truth.Link(s.link()).Carriers[0].Name})
			require.True(t, s.fails("3.2"), "3.2 passed")
		})
		t.Run(verb+" of two validators, and a stall of five minutes later on", func(t *testing.T) {
			s := newSpecimen(t)
			stallUnderLoad(s, s.handoff().Height+15, 5*time.Minute)
			restart(s, largestTwo(s))
			require.True(t, s.fails("4.1"), "4.1 passed")
			require.True(t, s.fails("4.7"), "4.7 passed")
		})
		t.Run(verb+" of a node that never comes back", func(t *testing.T) {
			s := newSpecimen(t)
			leaveBehind(s, "old0")
			s.inject(verb, []string{"old0"}, s.truth.End().Add(-2*time.Minute), time.Second)
			require.True(t, s.fails("6.1"), "6.1 passed")
		})
	}
}
