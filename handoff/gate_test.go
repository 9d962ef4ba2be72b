package handoff_test

import (
	"slices"
	"testing"
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.org/changeover/handoff"
	"example.org/changeover/internal/testing/knownbug"
)

func TestGate(t *testing.T) {
	thirty := set(slices.Repeat([]int64{1}, 30)...)
	spread := slices.DeleteFunc(span(0, 30), func(n int) bool { return n%4 == 0 }) // 22 of 30
	for name, c := range map[string]struct {
		next      handoff.Set
		ready     []int
		sincePeak int64
		oldSilent []int
		backlog   []int
		want      handoff.Verdict
	}{
		"no set":                           {next: nil, sincePeak: 999, want: handoff.NoSet},
		"everyone":                         {next: thirty, ready: span(0, 30), want: handoff.AtMargin},
		"a backlog":                        {next: thirty, ready: span(0, 30), backlog: span(0, 11), sincePeak: 119, want: handoff.Backlog},
		"only a third sees a backlog":      {next: thirty, ready: span(0, 30), backlog: span(0, 10), want: handoff.AtMargin},
		"outsiders see a backlog":          {next: thirty, ready: span(0, 30), backlog: span(30, 90), want: handoff.AtMargin},
		"a backlog outlasts patience":      {next: thirty, ready: span(0, 30), backlog: span(0, 30), sincePeak: 120, want: handoff.PatienceOver},
		"a backlog, and the old set going": {next: thirty, ready: span(0, 30), backlog: span(0, 30), oldSilent: []int{0}, want: handoff.OldSetAtRisk},
		"exactly the margin":               {next: set(95, 5), ready: []int{0}, want: handoff.AtMargin},
		"just under the margin":            {next: set(949, 51), ready: []int{0}, want: handoff.StillArriving},
		"patience nearly over":             {next: thirty, ready: spread, sincePeak: 119, want: handoff.StillArriving},
		"patience over":                    {next: thirty, ready: spread, sincePeak: 120, want: handoff.PatienceOver},
		"exactly two-thirds":               {next: set(2, 1), ready: []int{0}, sincePeak: 999, oldSilent: []int{0}, want: handoff.NoQuorum},
		"a quarter of the old set gone":    {next: thirty, ready: spread, oldSilent: []int{0}, want: handoff.OldSetAtRisk},
		"less than a quarter gone":         {next: thirty, ready: spread, oldSilent: []int{1}, want: handoff.StillArriving},
		"four absent proposers in a row":   {next: thirty, ready: span(4, 30), sincePeak: 999, want: handoff.PatienceOver},
		"five absent proposers at once":    {next: thirty, ready: span(5, 30), sincePeak: 119, want: handoff.AbsentProposers},
		"and patience is over":             {next: thirty, ready: span(5, 30), sincePeak: 120, want: handoff.PatienceOver},
		"and the old set is at risk":       {next: thirty, ready: span(5, 30), oldSilent: []int{0}, want: handoff.OldSetAtRisk},
		"five absent proposers later":      {next: thirty, ready: span(0, 25), sincePeak: 119, want: handoff.AbsentProposers},
	} {
		t.Run(name, func(t *testing.T) {
			progress := handoff.Progress{Phase: handoff.AwaitingReadiness, PeakTime: at(1000 - c.sincePeak).Time}
			require.Equal(t, c.want, progress.Gate(defaults, handoff.View{
				Now: at(1000), Old: set(25, 24, 51), New: c.next,
				Heartbeats: each(at(998), c.ready...), Silences: each(at(990), c.oldSilent...), Backlogged: addresses(c.backlog...),
			}))
		})
	}
}

// One of four has stopped on its notice, and keeps its seat.
func TestLeaversHurryTheGateOnlyIntoASetWithALargerSharePresent(t *testing.T) {
	progress := handoff.Progress{Phase: handoff.AwaitingReadiness, PeakTime: at(999).Time}
	view := handoff.View{Now: at(1000), Old: set(1, 1, 1, 1), Heartbeats: each(at(998), 1, 2, 3), Silences: each(at(990), 0), Leaving: addresses(0)}
	view.New = set(25, 25, 25, 25)
	require.Equal(t, handoff.StillArriving, progress.Gate(defaults, view))
	view.New = set(24, 25, 25, 26)
	require.Equal(t, handoff.OldSetAtRisk, progress.Gate(defaults, view))
}

// Small validators arrive one by one, each just before patience would end.
func TestNobodyProlongsTheWaitForABacklog(t *testing.T) {
	progress := handoff.Progress{Phase: handoff.Planned}
	view := handoff.View{Old: set(1), New: set(960, 10, 10, 10, 10), Backlogged: addresses(0)}
	for view.Now = at(1); progress.Phase != handoff.Armed; view.Now = at(view.Now.Height + 1) {
		view.Heartbeats = each(view.Now, span(0, 1+int(view.Now.Height)/100)...)
		progress = progress.Advance(defaults, view)
	}
	require.EqualValues(t, 121, progress.ArmedHeight)
}

func TestABacklogDoesNotCloseAnOpenGate(t *testing.T) {
	view := handoff.View{Now: at(1), Old: set(1), New: set(1), Heartbeats: each(at(1), 0)}
	progress := handoff.Progress{Phase: handoff.Planned}.Advance(defaults, view)
	view.Now, view.Backlogged = at(2), addresses(0)
	require.Equal(t, handoff.Armed, progress.Advance(defaults, view).Phase)
}

// Whatever the rules, the clock, the claims and the churn.
func TestNothingCommitsWithoutAQuorumHeardSinceArming(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rules := handoff.Rules{Margin: handoff.Fraction{Numerator: rapid.Int64Range(67, 100).Draw(t, "margin"), Denominator: 100}, Patience: 1}.WithDefaults()
		powers := rapid.SliceOfN(rapid.Int64Range(1, 4), 3, 4)
		progress := handoff.Progress{Phase: handoff.Planned}
		view := handoff.View{Old: set(1), New: set(powers.Draw(t, "powers")...), Heartbeats: handoff.Heartbeats{}}
		for height := int64(1); height < 40 && progress.Phase.Pending(); height++ {
			view.Now = at(height)
			switch n := rapid.IntRange(0, 7).Draw(t, "event"); n {
			case 7:
				view.New = set(powers.Draw(t, "powers")...)
			default:
				view.Heartbeats[address(n%4)] = at(height - 1)
			}
			before := progress
			if progress = progress.Advance(rules, view); progress.Phase != handoff.Committed {
				continue
			}
			heard := view.New.Only(view.Heartbeats.Since(before.ArmedHeight)).Total()
			require.Greater(t, 3*heard, 2*view.New.Total())
			require.Equal(t, handoff.Armed, before.Phase)
			require.Equal(t, before.Handoff, progress.Handoff, "L is the one that was published")
		}
	})
}

// Eight neighbours by address, on a list of 180 equal powers, are gone for good.
func TestTheHandoffHappensThoughEightNeighboursAreGone(t *testing.T) {
	progress := handoff.Progress{Phase: handoff.AwaitingReadiness, PeakTime: at(0).Time}
	verdict := progress.Gate(defaults, handoff.View{
		Now: at(100_000), Old: handoff.Set{{Address: address(999), Power: 300}}, New: set(slices.Repeat([]int64{1}, 180)...),
		Heartbeats: each(at(100_000), span(8, 180)...), Unheard: each(at(0), span(0, 8)...),
	})
	require.True(t, verdict.Open(), verdict)
}

// The gate may open into a run of absent proposers that it does not pass over only if the gaps of 10 s that they leave fit one minute (4.3).
// These are an unmodified node's timers alone, so real gaps are longer.
func TestAbsentProposersThatTheGateLetsThroughDisruptForAMinuteAtMost(t *testing.T) {
	t.Run("during its patience", func(t *testing.T) { disruptForAMinuteAtMost(t, defaults, at(100_000)) })
	t.Run("with a shed_after", func(t *testing.T) { disruptForAMinuteAtMost(t, sheddingTheSilent, at(0)) })
	t.Run("after its patience", func(t *testing.T) {
		if knownbug.Open(t, "M110", "with 5 absent in a row") {
			return
		}
		disruptForAMinuteAtMost(t, defaults, at(0))
	})
}

func disruptForAMinuteAtMost(t *testing.T, rules handoff.Rules, peak handoff.BlockInfo) {
	timers, next := cmtconfig.DefaultConsensusConfig(), set(slices.Repeat([]int64{1}, 180)...)
	progress := handoff.Progress{Phase: handoff.AwaitingReadiness, PeakTime: peak.Time}
	for absent := 1; ; absent++ {
		view := handoff.View{Now: at(100_000), Old: set(1), New: next, Heartbeats: each(at(100_000), span(absent, 180)...)}
		if !progress.Gate(rules, view).Open() {
			return
		}
		// CometBFT moves the order on by one for each height, however many rounds that took.
		var disruption time.Duration
		for turns, ready := next.Proposers(len(next)), view.Heartbeats.Ready(); !ready[turns[0]]; turns = turns[1:] {
			gap := timers.TimeoutCommit
			for round := int32(0); !ready[turns[round]]; round++ {
				gap += timers.Propose(round) + timers.Precommit(round)
			}
			if gap >= 10*time.Second {
				disruption += gap
			}
		}
		require.LessOrEqual(t, disruption, time.Minute, "with %d absent in a row", absent)
	}
}
