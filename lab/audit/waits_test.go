package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

var waitDoctorings = []doctoring{
	{"a 61 s wait", "4.1", "waited 61.0 s", nil, func(s *specimen) { wait(s, 61*time.Second) }},
	{"a lost payment", "4.1", "was never saved", []string{"4.2", "4.3", "6.6"}, losePayment},
	{"accepted, and gone with the old set", "4.2", "vanished", []string{"4.1", "4.3", "6.6"}, losePayment},
	{"pending at R, and left behind", "4.2", "was pending at R", []string{"4.1", "4.3"}, func(s *specimen) {
		s.add(record.Entry{Tx: &record.Tx{Bytes: []byte("lost"), Due: s.truth.Legs[0].Approved}})
	}},
	{"two stalls, too far apart", "4.3", "was not over", nil, func(s *specimen) {
		stallUnderLoad(s, s.handoff().Height+15, 30*time.Second)
		stallUnderLoad(s, s.handoff().Height+1, 30*time.Second)
	}},
	{"never switching", "4.4", "there was no handoff", anything, func(s *specimen) {
		list := slices.Clone(s.handoff().NextSet.Members)
		list[0].Power++
		s.manifest.Route, s.manifest.Patience = append(s.manifest.Route, record.Leg{Source: record.SourceList, List: list}), time.Second
		s.add(record.Entry{At: s.handoff().Seen, Mark: &record.Mark{Kind: record.PlanApproved, Height: s.handoff().Height + 1}})
		s.warp(func(t time.Time) time.Time { return t.Add(6 * t.Sub(s.handoff().Seen)) })
	}},
	{"a block above L without a new quorum", "4.5", "without a quorum of that height's set", []string{"1.2", "1.4"}, func(s *specimen) {
		s.serve("new0", s.rival(s.handoff().Height+1, s.handoff().NextSet.Members[:1]))
	}},
	{"a handoff to a set that was not ready", "4.5", "had ever been ready", nil, func(s *specimen) {
		approval := s.mark(record.PlanApproved)
		approval.At, approval.Mark = s.handoff().Seen, &record.Mark{Kind: record.PlanApproved, Height: s.handoff().Height}
	}},
	{"power returned to the old set", "4.5", "power returned", []string{"5.2"}, func(s *specimen) { handTo(s, s.main().Genesis) }},
	{"saved during a stall", "4.6", "while the chain stood at", nil, func(s *specimen) {
		payment, _ := s.payment()
		began := s.stall(payment.Height, 30*time.Second)
		s.add(record.Entry{At: began.Add(time.Second), Saved: &record.Saved{Tx: payment.Hashes[0], Height: payment.Height}})
	}},
	{"a stall that outlasts its cause", "4.7", "while it had a quorum", anything, func(s *specimen) {
		began := s.stall(s.handoff().Height+1, 130*time.Second)
		s.inject("kill", s.nodesOf(s.handoff().NextSet), began, 65*time.Second)
	}},
}

func wait(s *specimen, length time.Duration) {
	payment, sent := s.payment()
	sent.Tx = &record.Tx{Bytes: sent.Tx.Bytes, Due: payment.Saved.Add(-length)}
}

func losePayment(s *specimen) {
	lost := []byte("lost")
	s.add(record.Entry{Tx: &record.Tx{Bytes: lost, Due: s.handoff().Seen}})
	s.add(record.Entry{Attempt: &record.Attempt{Tx: record.HashOf(lost), Reply: record.Accepted}})
}

// stallUnderLoad stalls the chain before a height, with a payment waiting from the first moment.
func stallUnderLoad(s *specimen, height int64, length time.Duration) time.Time {
	next := s.truth.Payments[slices.IndexFunc(s.truth.Payments, func(p *history.Payment) bool {
		return p.Chain == s.main() && p.Kind != record.Probe && p.Height >= height
	})]
	began := s.stall(height, length)
	sent := s.find(func(e record.Entry) bool { return e.Tx != nil && record.HashOf(e.Tx.Bytes) == next.Hashes[0] })
	sent.Tx = &record.Tx{Bytes: sent.Tx.Bytes, Kind: sent.Tx.Kind, Due: began}
	return began
}

func TestSixtySecondsIsWithinTheBound(t *testing.T) {
	s := newSpecimen(t)
	wait(s, history.Bound)
	require.Empty(t, s.audit().Violations())
}

func TestAStallIsExcusedOnlyByALongLossOfQuorum(t *testing.T) {
	for name, c := range map[string]struct {
		verb         string
		nodes        int
		fault, stall time.Duration
		excused      bool
	}{
		"the outage alone is over a minute":   {"kill", 4, 65 * time.Second, 80 * time.Second, true},
		"the outage and the recovery are":     {"kill", 4, 55 * time.Second, 65 * time.Second, false},
		"a quorum was left":                   {"kill", 1, 65 * time.Second, 80 * time.Second, false},
		"slow nodes are still a quorum":       {"slow", 4, 65 * time.Second, 80 * time.Second, false},
		"a third has lost what it has signed": {"wipe", 4, 5 * time.Second, 80 * time.Second, true},
	} {
		s := newSpecimen(t)
		began := stallUnderLoad(s, s.handoff().Height+1, c.stall)
		smallestFirst := s.nodesOf(s.handoff().NextSet)
		slices.Reverse(smallestFirst)
		s.inject(c.verb, smallestFirst[:c.nodes], began, c.fault)
		require.Equal(t, c.excused, !s.fails("4.1"), name)
	}
}

func TestTheOldSetIsExcusedFromItsLastBlockOnlyWhileLessThanAThirdOfTheNewIsUp(t *testing.T) {
	for name, c := range map[string]struct {
		beforeL  int64
		from, to int // of the four, by power, those that are down
		excused  bool
	}{
		"every new validator is down":      {0, 0, 4, true},
		"only the smallest is up":          {0, 0, 3, true},
		"the largest, with a third, is up": {0, 1, 4, false},
		"the block is not yet L":           {1, 0, 4, false},
	} {
		s := newSpecimen(t)
		began := stallUnderLoad(s, s.handoff().Height-c.beforeL, 80*time.Second)
		s.inject("kill", s.nodesOf(s.handoff().NextSet)[c.from:c.to], began, 75*time.Second)
		require.Equal(t, c.excused, !s.fails("4.1"), name)
		require.Equal(t, c.excused, !s.fails("4.7"), name)
	}
}

// The promises have "an old set with a quorum keeps 4.1 from the start", and L is the old set's block.
func TestAnOldSetWithAQuorumHasNoExcuseAtItsLastBlock(t *testing.T) {
	if knownbug.Open(t, "K14", "the payments in L waited") {
		return
	}
	s := newSpecimen(t)
	began := stallUnderLoad(s, s.handoff().Height, 80*time.Second)
	s.inject("kill", s.nodesOf(s.handoff().NextSet), began, 75*time.Second)
	require.True(t, s.fails("4.1"), "the payments in L waited for 80 s, with every old validator up")
}

func TestAFaultsDisruptionHasItsOwnWindow(t *testing.T) {
	s := newSpecimen(t)
	second := stallUnderLoad(s, s.handoff().Height+15, 30*time.Second)
	s.inject("pause", s.nodesOf(s.handoff().NextSet), second.Add(time.Millisecond), 29*time.Second)
	stallUnderLoad(s, s.handoff().Height+1, 30*time.Second)
	require.Empty(t, s.audit().Violations())
}

func TestAWipeExcusesOnlyThoseWhoHadSigned(t *testing.T) {
	s := newSpecimen(t)
	began := stallUnderLoad(s, s.handoff().Height+1, 80*time.Second)
	s.inject("wipe", s.nodesOf(s.handoff().NextSet), began.Add(-5*time.Second), 10*time.Second)
	require.True(t, s.fails("4.1"))
}
