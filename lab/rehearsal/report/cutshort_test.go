package report

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// rewrite reports on a copy of the specimen in which change has had its way with each entry, and may drop it.
func rewrite(t *testing.T, change func(run *history.Run, e *record.Entry) (keep bool), more ...func(*history.Run) record.Entry) (_ *Report, out string) {
	_, whole := conclude(t)
	run, err := history.Load(record.Dir(whole))
	require.NoError(t, err)
	out = t.TempDir()
	writer, err := record.Create(record.Dir(out), "all")
	require.NoError(t, err)
	require.NoError(t, record.WriteManifest(record.Dir(out), run.Manifest))
	for e, err := range record.Entries(record.Dir(whole)) {
		require.NoError(t, err)
		if change(run, &e) {
			writer.Write(e)
		}
	}
	for _, entry := range more {
		writer.Write(entry(run))
	}
	require.NoError(t, writer.Close())
	r, err := Conclude(out, noApplication)
	require.NoError(t, err)
	return r, out
}

func untilL(run *history.Run, e *record.Entry) bool { return e.At.Before(run.Legs[0].Handoff.Seen) }

func TestARunThatIsCutShortReportsItsOneCause(t *testing.T) {
	const cause = "new2 died: signal: killed\nthe end of its log"
	r, out := rewrite(t, untilL, func(run *history.Run) record.Entry {
		return record.Entry{At: run.Legs[0].Handoff.Seen, Mark: &record.Mark{Kind: record.RunFailed, Note: cause}}
	})
	require.False(t, r.OK())
	require.Len(t, r.Audit.Violations, 1)
	require.Equal(t, cause, r.Audit.Violations[0].Evidence)
	require.NotEmpty(t, r.CutShort.Inconclusive)

	var text strings.Builder
	r.Print(&text)
	require.Equal(t, 1, strings.Count(text.String(), "✗"))
	require.NotContains(t, text.String(), "✓", "half a record proves nothing either")
	require.Contains(t, text.String(), "FAILED specimen: The run was cut short: new2 died: signal: killed.\n")
	page, err := os.ReadFile(filepath.Join(out, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), unjudged)
}

func TestARunThatIsCutShortHidesNoPromiseThatWasBrokenForGood(t *testing.T) {
	r, _ := rewrite(t, func(run *history.Run, e *record.Entry) bool {
		if e.Attempt != nil {
			e.Attempt.Reply, e.Attempt.Code = record.RefusedFinal, 5
		}
		return untilL(run, e)
	})
	var checks []string
	for _, violation := range r.Audit.Violations {
		checks = append(checks, violation.Check)
	}
	require.Contains(t, checks, "1.11")
	require.Contains(t, r.Headline(), "does not say why")
}

func TestTheHeadlineFiguresReachBeyondTheSwitchWindow(t *testing.T) {
	var moved bool
	r, out := rewrite(t, func(run *history.Run, e *record.Entry) bool {
		if e.Tx != nil && e.Tx.Kind == record.Payment && !moved && !untilL(run, e) {
			moved, e.Tx.Due = true, run.Legs[0].Handoff.Seen.Add(afterL+time.Second)
			e.Tx.Bytes = append(e.Tx.Bytes, 0) // so that no block has it
		}
		return true
	}, func(run *history.Run) record.Entry {
		return record.Entry{At: run.Legs[0].Handoff.Seen.Add(afterL + 144*time.Second), Node: "new0", Usage: &record.Usage{}}
	})
	require.Less(t, r.Payments.Wait.Switch.Max, 2.0)
	require.InDelta(t, 143, *r.Payments.SlowestFromSwitch, 0.01)
	require.Contains(t, r.slowestInWords(), "143.00 s from the switch on")
	page, err := os.ReadFile(filepath.Join(out, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), "Slowest payment from the switch on")
}

func TestALinkWhoseRelayerSleptCountsInAFigureOfItsOwn(t *testing.T) {
	var more []func(*history.Run) record.Entry
	whole, out := conclude(t)
	manifest, err := record.ReadManifest(record.Dir(out))
	require.NoError(t, err)
	for _, relayer := range manifest.Relayers {
		more = append(more, func(run *history.Run) record.Entry {
			return record.Entry{At: run.Legs[0].Approved, Mark: &record.Mark{Kind: record.RelayerSlept, Who: relayer.Name, Height: 1}}
		})
	}
	r, _ := rewrite(t, func(*history.Run, *record.Entry) bool { return true }, more...)
	require.Nil(t, r.Links.LastRecovered)
	require.Equal(t, *whole.Links.LastRecovered, *r.Links.AllRecovered)
}
