package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"changeover/audit/record"
)

var rehearsalDoctorings = []doctoring{
	{"a run that broke off", "run", "a node crashed", nil, func(s *specimen) {
		s.add(record.Entry{Mark: &record.Mark{Kind: record.RunFailed, Note: "a node crashed"}})
	}},
	{"a drain that a relayer slept through", "run", "asleep", nil, func(s *specimen) {
		s.add(record.Entry{Mark: &record.Mark{Kind: record.RelayerSlept, Who: s.truth.Link(s.link()).Carriers[0].Name}})
	}},
	{"a drain under a temporary fault", "run", "was undone", nil, func(s *specimen) {
		s.inject("kill", []string{"old0"}, s.handoff().Seen, time.Hour)
	}},
	{"a fault that never came due", "faults", "never came due", nil, func(s *specimen) {
		s.manifest.Faults = []record.PlannedFault{{Do: "kill"}}
	}},
	{"a fault that failed", "faults", "could not be carried out", nil, func(s *specimen) {
		s.manifest.Faults = []record.PlannedFault{{Do: "kill"}}
		s.add(record.Entry{Fault: &record.Fault{Error: "no such process"}})
	}},
	{"a block that was kept", "pruning", "still had block 2", nil, func(s *specimen) {
		s.add(record.Entry{At: s.truth.Last, Node: "new0", Block: s.blockEntry(s.main(), 2).Block})
	}},
	{"no sign of pruning", "pruning", "lacks any node's word", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Unserved != nil && e.Unserved.Route == "block" })
	}},
}

func TestBlocksMayBeHeldOnlyForANodeThatIsBehind(t *testing.T) {
	for _, behind := range []bool{false, true} {
		s := newSpecimen(t)
		s.manifest.HeldBlocks = s.main().Tip()
		s.add(record.Entry{At: s.truth.Last, Node: "new0", Block: s.blockEntry(s.main(), 2).Block})
		if behind {
			s.inject("kill", []string{"old0"}, s.truth.End().Add(-time.Second), 0)
		}
		require.Equal(t, behind, !s.fails("pruning"))
	}
}
