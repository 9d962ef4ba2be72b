package audit

import (
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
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
	{"wallets that were starved", "wallets", "held up 1001 payments", nil, func(s *specimen) {
		seen := s.entries[slices.IndexFunc(s.entries, func(e record.Entry) bool { return e.Saved != nil && e.Saved.Code == 0 })]
		seen.Saved = &record.Saved{Tx: seen.Saved.Tx, Height: seen.Saved.Height, Late: time.Second}
		for range mostLate + 1 {
			s.add(seen)
		}
	}},
	{"a fault that never came due", "faults", "never came due", nil, func(s *specimen) {
		s.manifest.Faults = []record.PlannedFault{{Do: "kill"}}
	}},
	{"a fault that failed", "faults", "could not be carried out", nil, func(s *specimen) {
		s.manifest.Faults = []record.PlannedFault{{Do: "kill"}}
		s.add(record.Entry{Fault: &record.Fault{Error: "no such process"}})
	}},
	{"an attack that never got through", "attacks", "the attack garbage never", []string{"6.7"}, func(s *specimen) {
		s.inject("attack", []string{"stranger0"}, s.truth.Marked(record.LoadBegan), 0)
		s.add(record.Entry{Node: "stranger0", Attack: &record.Attack{Name: "false-height", Delivered: 3}})
		s.add(record.Entry{Node: "stranger0", Attack: &record.Attack{Name: "garbage"}})
	}},
	{"strangers that never attacked", "attacks", "any stranger's word", []string{"6.7"}, func(s *specimen) {
		s.inject("attack", []string{"stranger0"}, s.truth.Marked(record.LoadBegan), 0)
	}},
	{"a validator that never came back", "comeback", "new0 was not at the tip", []string{"6.1"}, func(s *specimen) {
		s.keepAway("new0", 2*time.Minute)
	}},
	{"a block that was kept", "pruning", "still had block 2", nil, func(s *specimen) {
		s.add(record.Entry{At: s.truth.Last, Node: "new0", Block: s.blockEntry(s.main(), 2).Block})
	}},
	{"no sign of pruning", "pruning", "lacks any node's word", nil, func(s *specimen) {
		s.drop(func(e record.Entry) bool { return e.Unserved != nil && e.Unserved.Route == "block" })
	}},
}

// keepAway has a node restarted so long before the end, and fall silent for good.
func (s *specimen) keepAway(node string, length time.Duration) {
	s.inject("kill", []string{node}, s.truth.End().Add(-length-time.Second), time.Second)
	s.drop(func(e record.Entry) bool { return e.Status != nil && e.Node == node })
	s.add(record.Entry{At: s.truth.End().Add(-length - time.Minute), Node: node, Status: &record.Status{}})
}

func TestANodeHasTimeToComeBack(t *testing.T) {
	for name, c := range map[string]struct {
		node          string
		away          time.Duration
		stateBytes    int64
		waited, fails bool
	}{
		"too long":              {"new0", 2 * time.Minute, 0, true, true},
		"only just restarted":   {"new0", time.Second, 0, true, false},
		"with a large state":    {"new0", 10 * time.Minute, 30e9, false, false},
		"too long even for one": {"new0", 17 * time.Minute, 30e9, true, true},
		"no longer a validator": {"old0", 2 * time.Minute, 0, true, false}, // 6.1 waits for it
	} {
		s := newSpecimen(t)
		s.manifest.StateBytes = c.stateBytes
		s.keepAway(c.node, c.away)
		require.Equal(t, []bool{c.waited, c.fails}, []bool{len(Outstanding(must(s.build()))) > 0, s.fails("comeback")}, name)
	}
}

func TestWhatDoesNotExcuseANodeThatNeverCameBack(t *testing.T) {
	for name, doctor := range map[string]func(s *specimen, end time.Time){
		"it answers, from far behind": func(s *specimen, end time.Time) {
			s.add(record.Entry{At: end, Node: "new0", Status: &record.Status{Height: 2, AppHash: s.main().RootAfter(2)}})
		},
		"it answers, from another state": func(s *specimen, end time.Time) {
			s.add(record.Entry{At: end, Node: "new0", Status: &record.Status{Height: s.main().TipAt(end) - 1, AppHash: []byte{1}}})
		},
		"a delay that has ended": func(s *specimen, end time.Time) {
			s.inject("slow", []string{"new0"}, end.Add(-time.Minute), time.Second)
		},
		"another node that is down": func(s *specimen, end time.Time) { s.inject("kill", []string{"old0"}, end.Add(-time.Second), 0) },
	} {
		s := newSpecimen(t)
		s.keepAway("new0", 2*time.Minute)
		doctor(s, s.truth.End())
		require.True(t, s.fails("comeback"), name)
	}
}

func TestANodeThatIsAtTheTipHasComeBack(t *testing.T) {
	s := newSpecimen(t)
	s.inject("kill", []string{"new0"}, s.truth.End().Add(-time.Hour), time.Second)
	require.False(t, s.fails("comeback"))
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

func TestBlocksMayBeHeldForLongOnlyForANodeThatWasCutOff(t *testing.T) {
	for fault, held := range map[string]bool{"kill": false, "pause": true} {
		s := newSpecimen(t)
		s.add(record.Entry{At: s.truth.Last, Node: "new0", Block: s.blockEntry(s.main(), 2).Block})
		s.inject(fault, []string{"old0"}, s.main().SeenAt(2), 0)
		require.Equal(t, held, !s.fails("pruning"), fault)
	}
}

// Missing evidence is a failure. The blocks still hold the payments that the record no longer tells of.
func TestARecordWhoseLoadStopsBeforeTheHandoffFails(t *testing.T) {
	s := newSpecimen(t)
	stallUnderLoad(s, s.handoff().Height+1, 55*time.Second)
	wait(s, 90*time.Second)
	require.True(t, s.fails("4.1"), "the whole record shows a wait of 90 s")

	approved, early := s.truth.Legs[0].Approved, map[record.Hash]bool{}
	for _, p := range s.truth.Payments {
		for _, hash := range p.Hashes {
			early[hash] = p.Saved.Before(approved)
		}
	}
	s.drop(func(e record.Entry) bool {
		return e.Tx != nil && !early[record.HashOf(e.Tx.Bytes)] || e.Attempt != nil && !early[e.Attempt.Tx] || e.Saved != nil && !early[e.Saved.Tx]
	})
	require.False(t, s.audit().Passed(), "the record has no payment from the plan's approval on, and the audit passed")
}

func TestEachLoadClientMustCloseItsRecord(t *testing.T) {
	s := newSpecimen(t)
	s.manifest.LoadClients = []string{"load0"}
	require.True(t, s.failsSaying("run", "the end of what load0 sent"))
	s.add(record.Entry{Mark: &record.Mark{Kind: record.LoadClosed, Who: "load0"}})
	require.Empty(t, s.audit().Violations())
}

func TestEachSurveyMustCloseItsRecord(t *testing.T) {
	s := newSpecimen(t)
	for _, kind := range []record.MarkKind{record.SurveyOpened, record.SurveyOpened, record.SurveyClosed} {
		s.add(record.Entry{Mark: &record.Mark{Kind: kind, Who: "survey-here"}})
	}
	require.True(t, s.failsSaying("run", "the end of a survey"))
	s.add(record.Entry{Mark: &record.Mark{Kind: record.SurveyClosed, Who: "survey-here"}})
	require.Empty(t, s.audit().Violations())
}

func TestAPanicThatStopsANodeFailsTheRun(t *testing.T) {
	for line, fatal := range map[string]bool{"ERR CONSENSUS FAILURE!!! err=oops": true, "panic: oops": true, "ERR MConnection panicked": false} {
		s := newSpecimen(t)
		s.add(record.Entry{Node: "old0", Panics: &record.Panics{Count: 1, First: []string{line}}})
		require.Equal(t, fatal, s.fails("run"), line)
		s.inject("corrupt", []string{"old0"}, s.handoff().Seen, time.Second)
		require.False(t, s.fails("run"), line)
	}
}

func TestASeatedValidatorMustVote(t *testing.T) {
	s := newSpecimen(t)
	s.stall(s.handoff().Height+3, 50*time.Second) // it has been seated for long enough
	run := must(s.build())
	require.Zero(t, checkOnce(run, (*auditor).validatorsComeBack).Failures)

	mute := verify.AddressOf(s.handoff().NextSet.Members[3].PubKey)
	for _, said := range run.Main.Heights {
		said.Votes = slices.DeleteFunc(said.Votes, func(vote *cmtproto.Vote) bool { return verify.Address(vote.ValidatorAddress) == mute })
		for _, commit := range said.Commits {
			delete(commit.Precommits, mute)
		}
	}
	require.Equal(t, 1, checkOnce(run, (*auditor).validatorsComeBack).Failures)
	require.NotEmpty(t, Outstanding(run))
}
