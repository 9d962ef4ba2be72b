package audit

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// A node is killed, and comes back on its own disk, which the chain has long left behind.
func TestANodeThatComesBackMustReachTheChainBeforeAnswering(t *testing.T) {
	comeBack := func(t *testing.T) (s *specimen, had int64, back time.Time) {
		s = newSpecimen(t)
		had = 30
		killed, back := s.main().SeenAt(had).Add(100*time.Millisecond), s.truth.End().Add(-3*time.Second)
		s.drop(func(e record.Entry) bool {
			return e.Node == "old0" && e.At.After(killed) && e.At.Before(back.Add(time.Second)) && e.Header == nil && e.Block == nil && e.Vote == nil && e.Validators == nil && (e.Status != nil || e.Lookup != nil || e.Query != nil && e.Query.Latest)
		})
		s.inject("kill", []string{"old0"}, killed, back.Sub(killed)-time.Second)
		require.Greater(t, s.main().TipAt(back), had+50)
		require.Empty(t, s.audit().Violations(), "nothing is wrong so far")
		return s, had, back
	}

	t.Run("it gives its old state as the newest", func(t *testing.T) {
		s, had, back := comeBack(t)
		i := slices.IndexFunc(s.main().Answers, func(a *history.Answer) bool { return a.Latest && a.Response.Height >= had })
		old := s.main().Answers[i] // true of its height, and proven
		query := must(record.NewQuery(old.Path, old.Data, old.Response))
		query.Latest = true
		s.add(record.Entry{At: back, Node: "old0", Query: query})
		require.True(t, s.fails("1.7"), "height %d passed as the newest, with the chain at %d", old.Response.Height, s.main().TipAt(back))
	})
	t.Run("it calls itself ready", func(t *testing.T) {
		s, had, back := comeBack(t)
		s.add(record.Entry{At: back, Node: "old0", Status: &record.Status{Stage: record.StageReady, Height: had, AppHash: s.main().RootAfter(had)}})
		require.True(t, s.fails("1.7"), "ready at height %d passed, with the chain at %d", had, s.main().TipAt(back))
	})
	t.Run("it says that a saved transaction never happened", func(t *testing.T) {
		s, had, back := comeBack(t)
		payment, _ := s.payment()
		s.add(record.Entry{At: back, Node: "old0", Lookup: &record.Lookup{Tx: payment.Hashes[0], Error: "tx not found", Earliest: 1, Latest: had}})
		require.True(t, s.fails("1.7"), "a bare \"not found\" passed, %s after the transaction was saved", back.Sub(payment.Saved).Round(time.Second))
	})
}

func TestBeingCutOffIsNoExcuseForAnOldState(t *testing.T) {
	s := newSpecimen(t)
	const had = 30
	cut := s.main().SeenAt(had)
	s.drop(func(e record.Entry) bool { return e.Node == "old0" && e.Status != nil && e.At.After(cut) })
	s.inject("partition", []string{"old0"}, cut, 0)
	ready := func(after time.Duration) {
		s.add(record.Entry{At: cut.Add(after), Node: "old0", Status: &record.Status{Stage: record.StageReady, Height: had, AppHash: s.main().RootAfter(had)}})
	}
	ready(5 * time.Second)
	require.False(t, s.fails("1.7"), "it cannot know so soon")
	ready(15 * time.Second)
	require.True(t, s.fails("1.7"))
}

func TestMissingAnswersAboutTheNewestStateDoNotPassForTrueOnes(t *testing.T) {
	newest := func(e record.Entry) bool { return e.Query != nil && e.Query.Latest }
	s := newSpecimen(t)
	s.drop(func(e record.Entry) bool { return newest(e) && e.Node == "old0" })
	verdict := s.audit()
	require.True(t, verdict.Passed())
	require.Contains(t, strings.Join(verdict.Unchecked(), "\n"), "no answer about the newest state")

	s.drop(newest)
	require.True(t, s.fails("1.7"))
}
