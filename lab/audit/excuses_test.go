package audit

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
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

// A relayer has nothing to sign, so to equivocate changes nothing in what it does.
func TestAFaultThatDoesNothingToARelayerExcusesNothing(t *testing.T) {
	for _, verb := range []string{"skew", "equivocate"} { // the first is the control
		s := newSpecimen(t)
		stickClient(s)
		s.inject(verb, []string{s.truth.Link(s.link()).Carriers[0].Name}, s.handoff().Seen, 0)
		require.True(t, s.fails("2.1"), "%s: 2.1 passed", verb)
	}
}

// Real runs put a small delay on every node for good, to stand for distance. A node that is stuck is stuck all the same.
func TestDistanceDoesNotExcuseANodeThatIsStuck(t *testing.T) {
	for name, fault := range map[string]func(*specimen){
		"no fault, as a control": func(*specimen) {},
		"every node is slowed": func(s *specimen) {
			s.inject("slow", append(s.nodesOf(s.main().Genesis), s.nodesOf(s.handoff().NextSet)...), s.truth.Marked(record.LoadBegan), 0)
		},
		"a relayer is throttled": func(s *specimen) {
			s.inject("throttle", []string{s.truth.Link(s.link()).Carriers[0].Name}, s.truth.Marked(record.LoadBegan), 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			leaveBehind(s, "new3")
			fault(s)
			require.True(t, s.fails("6.1") || len(s.audit().Unchecked()) > 0, "a validator stayed at height 2 for two minutes, and 6.1 is reported as kept")
		})
	}
}

// By 5.4 no check depends on an old node after L+1, so a fault on one is the cause of no disruption.
func TestAFaultOnARetiredNodeOpensNoWindowOfItsOwn(t *testing.T) {
	for name, retired := range map[string][]string{"no fault, as a control": nil, "old0 is paused for a second": {"old0"}} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			second := stallUnderLoad(s, s.handoff().Height+15, 50*time.Second)
			if retired != nil { // nine seconds after the second stall began
				s.inject("pause", retired, second.Add(9*time.Second), time.Second)
			}
			stallUnderLoad(s, s.handoff().Height+1, 50*time.Second)
			require.True(t, s.fails("4.3"), "two stalls of 50 s passed")
		})
	}
}

// Only false claims of readiness excuse a stall before R. A validator that equivocates makes none.
func TestALaterEquivocationDoesNotExcuseAHandoffToASetThatWasNotReady(t *testing.T) {
	for name, equivocates := range map[string]bool{"no fault, as a control": false, "the smallest equivocates afterwards": true} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			incoming, switched := s.nodesOf(s.handoff().NextSet), s.main().SeenAt(s.handoff().Height+1)
			s.drop(func(e record.Entry) bool { // no new node was seen at the tip until L+1
				return e.Status != nil && e.At.Before(switched) && e.Node != "old0" && e.Node != "old1" && e.Node != "old2"
			})
			if equivocates {
				s.inject("equivocate", incoming[len(incoming)-1:], s.truth.End().Add(-2*time.Second), time.Second)
			}
			stallUnderLoad(s, s.handoff().Height+1, 5*time.Minute)
			require.True(t, s.fails("4.1"), "a stall of five minutes at L+1 passed")
		})
	}
}

// A stall holds what was accepted just before it, and not what had been lost long before.
func TestAStallAtTheEndDoesNotExcuseAYesThatWasLostEarlier(t *testing.T) {
	for name, stalls := range map[string]bool{"no fault, as a control": false, "the set is killed at the end": true} {
		t.Run(name, func(t *testing.T) {
			s := newSpecimen(t)
			sendFixed(s, record.Attempt{Reply: record.Accepted}) // at L, and some thirty blocks follow without it
			if stalls {
				s.inject("kill", s.nodesOf(s.handoff().NextSet), s.truth.Last.Add(time.Second), 0)
				s.mark(record.DrainEnded).At = s.truth.Last.Add(10 * time.Second)
			}
			require.True(t, s.fails("6.6"), "6.6 passed")
		})
	}
}

func TestASlowedNodeNeedOnlyBeMovingAndThatIsListed(t *testing.T) {
	s := newSpecimen(t)
	leaveBehind(s, "old0")
	s.inject("slow", []string{"old0"}, s.truth.Marked(record.LoadBegan), 0)
	require.True(t, s.fails("6.1"))
	s.add(record.Entry{At: s.truth.End().Add(-time.Minute / 2), Node: "old0", Status: &record.Status{Height: 3, AppHash: s.main().RootAfter(3)}})
	require.False(t, s.fails("6.1"))
	require.Contains(t, strings.Join(s.audit().Unchecked(), "\n"), "6.1: A node that faults still slowed")
}

func TestALinkThatIsExcusedIsListed(t *testing.T) {
	s := newSpecimen(t)
	hangPacket(s)
	s.inject("kill", []string{s.truth.Link(s.link()).Carriers[0].Name}, s.handoff().Seen, 0)
	require.False(t, s.fails("3.2"))
	require.Contains(t, strings.Join(s.audit().Unchecked(), "\n"), "The link to "+s.link().ID)
}

func TestALiarAndADeadNodeExcuseNothingWhileBlocksAreMade(t *testing.T) {
	s := newSpecimen(t)
	hangPacket(s)
	nodes, at := s.nodesOf(s.handoff().NextSet), s.handoff().Seen.Add(time.Second)
	s.inject("lie", nodes[:2], at, 0)
	s.inject("kill", nodes[3:], at, 0)
	losePayment(s)
	require.True(t, s.fails("3.2"))
	require.True(t, s.fails("4.1"))
}
