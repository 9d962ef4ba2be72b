package report

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

func noApplication(string) (abci.Application, error) { return nil, errors.New("no <application>") }

// conclude reports on the audit's specimen. With no application to replay on, 1.9 fails, and nothing else.
func conclude(t *testing.T) (report *Report, out string) { return concludeOn(t, "record") }

func concludeOn(t *testing.T, name string) (report *Report, out string) {
	specimen, err := zip.OpenReader("../../audit/testdata/" + name + ".zip")
	require.NoError(t, err)
	defer specimen.Close()
	out = t.TempDir()
	require.NoError(t, os.CopyFS(record.Dir(out), specimen))
	report, err = Conclude(out, noApplication)
	require.NoError(t, err)
	return report, out
}

func TestTheJSONHasEveryFieldOfTheContract(t *testing.T) {
	_, out := conclude(t)
	data, err := os.ReadFile(filepath.Join(out, "report.json"))
	require.NoError(t, err)
	var root any
	require.NoError(t, json.Unmarshal(data, &root))
	for path := range strings.FieldsSeq(`outcome handoff_height faults
		audit.passed audit.violations audit.checked.blocks audit.checked.payments audit.checked.packets audit.checked.clients
		payments.offered payments.saved payments.refused payments.lost payments.resent_after_yes
		payments.fixed.sent payments.fixed.errors payments.fixed.errors_but_saved payments.fixed.accepted_but_lost
		payments.rate.before payments.rate.sync payments.rate.switch payments.rate.after
		payments.wait_s.before.p50 payments.wait_s.sync payments.wait_s.switch.p99 payments.wait_s.switch.max payments.wait_s.after
		block_gap_s.before_median block_gap_s.handoff block_gap_s.after_median block_gap_s.max
		links.total links.following links.last_recovered_s links.max_lag_blocks
		packets.sent packets.received packets.refunded packets.pending packets.ordered_closed packets.rescued
		sync.state_bytes sync.leaves sync.stored_bytes_max sync.quorum_ready_s sync.all_ready_s sync.old_upload_share
		cost.validator_cores_median cost.validator_rss_bytes_max size.machines size.processes`) {
		value := root
		for key := range strings.SplitSeq(path, ".") {
			require.Contains(t, value, key, path)
			value = value.(map[string]any)[key]
		}
	}
}

// The specimen's own validators never change, so its first change of set is the handoff.
func TestTheFiguresAreThoseOfTheRun(t *testing.T) {
	r, out := conclude(t)
	require.Equal(t, record.Switched, r.Outcome)
	handoff, lives := firstSetChange(t, out, "larkspur-1"), livesIn(t, out)
	require.Equal(t, handoff.height, *r.HandoffHeight)
	counted := requireRecount(t, r.Payments, lives)
	require.Zero(t, counted.Refused+counted.Lost)
	var slowest time.Duration
	for _, l := range lives {
		if l.due.After(handoff.seen.Add(-30 * time.Second)) {
			slowest = max(slowest, l.saved.Sub(l.due))
		}
	}
	require.InDelta(t, slowest.Seconds(), r.Payments.Wait.Switch.Max, 0.01)
	require.Nil(t, r.Payments.Wait.After)
	require.InDelta(t, 0.5, *r.BlockGap.Handoff, 0.1)
	require.Equal(t, r.Packets.Sent, r.Packets.Received+r.Packets.Refunded)
	require.Equal(t, r.Links.Total, r.Links.Following)
}

// The expected figures are counted here from the clients' own entries, where the report goes by the verified blocks.
func TestFixedWalletsAndAttacksHaveTheirOwnFigures(t *testing.T) {
	r, out := concludeOn(t, "troubled")
	replies, saved, isFixed := map[record.Hash]record.Reply{}, map[record.Hash]bool{}, map[record.Hash]bool{}
	for e, err := range record.Entries(record.Dir(out)) {
		require.NoError(t, err)
		switch {
		case e.Tx != nil && e.Tx.Fixed:
			isFixed[record.HashOf(e.Tx.Bytes)] = true
		case e.Attempt != nil:
			replies[e.Attempt.Tx] = e.Attempt.Reply
		case e.Saved != nil:
			saved[e.Saved.Tx] = true
		}
	}
	want := Fixed{Sent: len(isFixed)}
	for hash := range isFixed {
		if replies[hash] != record.Accepted {
			want.Errors++
		} else if !saved[hash] {
			want.AcceptedButLost++
		}
	}
	require.Positive(t, want.AcceptedButLost, "its nodes are standard ones, and were all killed")
	require.Equal(t, want, r.Payments.Fixed)
	counted := requireRecount(t, r.Payments, livesIn(t, out))
	require.Zero(t, counted.Lost)
	require.Positive(t, counted.Resent)
	// The attack fell into the wait for the killed nodes.
	require.Equal(t, r.BlockGap.Max, r.BlockGap.UnderAttack)
	require.InDelta(t, 1, *r.BlockGap.BeforeAttack, 0.1)
}

func TestTheSlowestWaitSaysWhatItLeavesOut(t *testing.T) {
	r, out := concludeOn(t, "troubled")
	unsaved, slowest := map[record.Hash]time.Time{}, time.Duration(0)
	for e, err := range record.Entries(record.Dir(out)) {
		require.NoError(t, err)
		if e.Tx != nil && e.Tx.Fixed {
			unsaved[record.HashOf(e.Tx.Bytes)] = e.Tx.Due
		} else if e.Saved != nil && !unsaved[e.Saved.Tx].IsZero() {
			slowest = max(slowest, e.At.Sub(unsaved[e.Saved.Tx]))
			delete(unsaved, e.Saved.Tx)
		}
	}
	require.Contains(t, fmt.Sprint(r.Facts()), fmt.Sprintf("their slowest took %s, %d were never committed", span(seconds(slowest)), len(unsaved)))
}

func TestAnErrorForAPaymentThatIsThenSavedIsCounted(t *testing.T) {
	before, out := concludeOn(t, "troubled")
	run, err := history.Load(record.Dir(out))
	require.NoError(t, err)
	saved := run.Payments[slices.IndexFunc(run.Payments, func(p *history.Payment) bool { return p.Height != 0 })]
	doctored, err := history.Build(run.Manifest, func(yield func(record.Entry, error) bool) {
		for e, err := range record.Entries(record.Dir(out)) {
			if e.Tx != nil && record.HashOf(e.Tx.Bytes) == saved.Hashes[0] {
				e.Tx.Fixed = true
			} else if e.Attempt != nil && e.Attempt.Tx == saved.Hashes[0] {
				e.Attempt.Reply = record.NoReply
			}
			if !yield(e, err) {
				return
			}
		}
	})
	require.NoError(t, err)
	want := before.Payments.Fixed
	want.Sent, want.Errors, want.ErrorsButSaved = want.Sent+1, want.Errors+1, 1
	require.Equal(t, want, fixed(doctored))
}

func TestAViolationShowsInEveryForm(t *testing.T) {
	r, out := conclude(t)
	require.False(t, r.OK())
	require.Len(t, r.Audit.Violations, 1)

	var text strings.Builder
	r.Print(&text)
	require.Contains(t, text.String(), "no <application>")
	require.Contains(t, text.String(), fmt.Sprintf("FAILED specimen: The chain changed hands at height %d, but the audit failed.", *r.HandoffHeight))

	page, err := os.ReadFile(filepath.Join(out, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), "no &lt;application&gt;")
}

func TestPanicsAndErrorsThatAreNoRefusalsAreCounted(t *testing.T) {
	_, out := conclude(t)
	run, err := history.Load(record.Dir(out))
	require.NoError(t, err)
	payments := slices.DeleteFunc(run.Payments, func(p *history.Payment) bool { return p.Kind == record.Probe })
	more, err := record.Create(record.Dir(out), "more")
	require.NoError(t, err)
	for i, deferred := range []bool{true, true, false} {
		more.Write(record.Entry{At: run.Last, Attempt: &record.Attempt{Tx: payments[i].Hashes[0], Deferred: deferred}})
	}
	more.Write(record.Entry{At: run.Last, Node: "new1", Panics: &record.Panics{Count: 2, First: []string{"MConnection panicked"}}})
	require.NoError(t, more.Close())

	r, err := Conclude(out, noApplication)
	require.NoError(t, err)
	var text strings.Builder
	r.Print(&text)
	require.Contains(t, text.String(), "0 refused, 0 lost, 2 told to send again, 1 sent again for want of an answer")
	require.Contains(t, text.String(), "! panics in the logs: 2, of new1\n      new1: MConnection panicked\n\nFAILED")
}

func TestAnotherOutcomeThanExpectedIsNotOK(t *testing.T) {
	r := Report{Outcome: record.Waiting, Expected: record.Switched, Audit: Audit{Passed: true}}
	require.False(t, r.OK())
	require.Equal(t, `The old set carried on. The scenario expected "switched".`, r.Headline())
}

func TestAQuantileIsAValueThatOccurred(t *testing.T) {
	waits := []time.Duration{4 * time.Second, time.Second, 60 * time.Second, 2 * time.Second}
	require.Equal(t, []float64{2, 60, 60}, []float64{*quantile(waits, 0.5), *quantile(waits, 0.99), *quantile(waits, 1)})
	require.Nil(t, quantile(nil, 0.5))
}
