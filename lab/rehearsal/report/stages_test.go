package report

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/audit"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

func specimenRun(t *testing.T) *history.Run {
	_, out := conclude(t)
	run, err := history.Load(record.Dir(out))
	require.NoError(t, err)
	return run
}

// The specimen has no marks. This gives it those of one payment, whose wait is thereby known stage by stage.
func TestAPaymentsWaitIsDividedByItsMarks(t *testing.T) {
	run := specimenRun(t)
	require.Nil(t, stages(run))
	var saved record.Entry
	for _, e := range run.Saved {
		if p := run.Payment(e.Saved.Tx); e.Chain == run.Main.ID && p.Kind == record.Payment && e.At.Sub(run.Sendings(e.Saved.Tx).First) > 200*time.Millisecond {
			saved = e
		}
	}
	payment, block, sent := run.Payment(saved.Saved.Tx), run.Main.Block(saved.Saved.Height), run.Sendings(saved.Saved.Tx).First
	tx, height, proposer := trace.Subject(saved.Saved.Tx), uint64(block.Height), run.Main.NodesOf(verify.Address(block.ProposerAddress))[0]
	mark := func(node string, kind trace.Kind, subject uint64, ms int) {
		run.Traces[node] = append(run.Traces[node], trace.Mark{Kind: kind, Subject: subject, At: trace.At(sent.Add(time.Duration(ms) * time.Millisecond))}.Append(nil))
	}
	mark("entry", trace.Came, tx, 1)
	mark("entry", trace.Admitted, tx, 3)
	mark("later", trace.Came, tx, 2)
	mark("later", trace.Admitted, tx, 50)
	mark(proposer, trace.Pooled, tx, 6)
	mark(proposer, trace.Proposing, height, 10)
	for address := range block.Set.Power {
		node := run.Main.NodesOf(address)[0]
		mark(node, trace.Precommitted, height, 9) // in a round that failed
		mark(node, trace.Received, height, 15)
		mark(node, trace.Precommitted, height, 21)
	}
	mark(saved.Node, trace.Decided, height, 28)
	mark(saved.Node, trace.Executed, height, 36)
	mark(saved.Node, trace.Vouched, height, 45)
	mark(saved.Node, trace.Decided, height, 100) // after a restart

	const ms = time.Millisecond
	var found int
	for _, j := range journeys(run, readMarks(run)) {
		if j.Payment == payment {
			found++
			require.Equal(t, [stageCount]time.Duration{sent.Sub(payment.Due), ms, 2 * ms, 3 * ms, 4 * ms, 5 * ms, 6 * ms, 7 * ms, 8 * ms, 9 * ms, saved.At.Sub(sent) - 45*ms}, j.spent)
			require.Equal(t, []string{"entry", proposer, saved.Node}, []string{j.admitter, j.proposer, j.reader})
		}
	}
	require.Equal(t, 1, found)

	r := New(run, audit.Audit(run, nil))
	require.InDelta(t, max(r.Payments.OwnWait.Before.Max, r.Payments.OwnWait.Switch.Max), r.Stages.Slowest[0].Spent[allStages], 0.002)
	require.Greater(t, r.Stages.Typical["untraced"], 0.9*r.Stages.Typical[allStages], "no stage may be given time that no mark shows")
	page, err := r.html(run)
	require.NoError(t, err)
	var text strings.Builder
	r.Print(&text)
	for _, shown := range []string{string(page), text.String()} {
		require.Contains(t, shown, "wait for a proposal")
		require.Contains(t, shown, "first vote")
	}
}

func TestStagesAddUpThoughMarksAreMissingOrClocksDisagree(t *testing.T) {
	ends := [untraced]trace.Time{inWallet: 110, toNode: 105, inAdmission: 120, forProposal: 150, inPropagation: 160, inPrevote: 170, inPrecommit: 900, inAnswer: 200}
	want := [stageCount]time.Duration{inWallet: 10, inAdmission: 10, untraced: 30, inPropagation: 10, inPrevote: 10, inPrecommit: 30}
	require.Equal(t, want, divide(100, ends))
}

func TestAQuorumIsCountedByVotingPower(t *testing.T) {
	run := specimenRun(t)
	block, powers := *run.Main.Blocks[0], map[verify.Address]int64{}
	for address := range block.Set.Power {
		node, rank := run.Main.NodesOf(address)[0], len(powers)
		powers[address] = []int64{6, 1, 1, 1, 1}[rank] // the first has exactly two-thirds of four, which is no quorum
		run.Traces[node] = [][]byte{trace.Mark{Kind: trace.Received, Subject: uint64(block.Height), At: trace.Time(10 + rank)}.Append(nil)}
	}
	block.Set = &verify.Set{Power: powers, Total: 9}
	require.EqualValues(t, 11, readMarks(run).quorumAt(run.Main, &block, trace.Received, 0))
	require.Zero(t, readMarks(run).quorumAt(run.Main, &block, trace.Received, 10), "the largest's mark is an earlier round's")
}

func TestOwnWaitsLeaveOutTheLinkedChains(t *testing.T) {
	run := specimenRun(t)
	before := payments(run).OwnWait
	for _, payment := range run.Payments {
		if payment.Chain != run.Main {
			payment.Due = payment.Saved.Add(-20 * time.Second)
		}
	}
	after := payments(run)
	require.Equal(t, before, after.OwnWait)
	require.Equal(t, 20.0, after.Wait.Switch.Max)
	require.Less(t, after.OwnWait.Switch.Max, 20.0)
}

func TestPhasesAgreeWithTheLegsOwnFigures(t *testing.T) {
	r, _ := conclude(t)
	leg := r.Legs[0]
	require.Len(t, leg.Phases, len(phaseNames))
	for i, phase := range leg.Phases {
		require.IsNonDecreasing(t, []float64{*phase.Half, *phase.Most, *phase.Last})
		require.GreaterOrEqual(t, *phase.Last, *leg.Phases[max(0, i-1)].Last)
	}
	require.InDelta(t, *leg.AllReady, *leg.Phases[readyPhase].Last, 0.25)
	require.InDelta(t, *leg.Took+*leg.Gap, *leg.Phases[len(phaseNames)-1].Half, 0.002)
}

func TestStealIsOfEachMachinesTimeUnderLoad(t *testing.T) {
	run := specimenRun(t)
	read := func(host string, second int, busy, idle, steal float64) record.Entry {
		cores := &record.CoreTime{Cores: 2, Busy: busy, Idle: idle, Steal: steal}
		return record.Entry{At: run.Marked(record.LoadBegan).Add(time.Duration(second) * time.Second), Node: host, Strain: &record.Strain{Time: cores}}
	}
	run.Strain = []record.Entry{
		read("b", -1, 0, 0, 0), read("a", 1, 0, 0, 0), read("b", 1, 0, 0, 500),
		read("a", 2, 5, 5, 0), read("b", 2, 6, 0, 504), read("b", 3, 10, 6, 504),
	}
	require.Equal(t, []Machine{{Name: "b", Cores: 2, Busy: 0.5, Steal: 0.2, StealMax: 0.4}, {Name: "a", Cores: 2, Busy: 0.5}}, machines(run))
}

func TestANodesTimeIsSharedOutByItsThreads(t *testing.T) {
	stretch := &record.Activity{Over: 2 * time.Second, CPU: 3 * time.Second, Kernel: time.Second, Queued: time.Second, Looks: 10, Runnable: 8, OnlyOnDisk: 1, ThreadsOnDisk: 3}
	stretches := []record.Entry{{Node: "a", Activity: stretch}, {Node: "b", Activity: &record.Activity{Over: time.Hour, Looks: 1000}}}
	want := &Activity{Threads: Doing{1, 0.5, 0.5, 0.3}, Time: Doing{0.4, 0.2, 0.2, 0.1}, Waiting: 0.1}
	require.Equal(t, want, activity(stretches, func(node string, _ time.Time) bool { return node == "a" }))
}

func TestRealMarksLeaveNothingUntracedOnEitherKindOfNode(t *testing.T) {
	r, _ := concludeOn(t, "varied")
	for _, spent := range []Spent{r.Stages.Typical, r.Stages.Tail, r.Stages.Slowest[0].Spent} {
		var sum float64
		for _, stage := range stageNames {
			sum += spent[stage.key]
		}
		require.InDelta(t, spent[allStages], sum, 0.006)
		require.Zero(t, spent["untraced"])
	}
	require.InDelta(t, r.Payments.OwnWait.Switch.P50, r.Stages.Typical[allStages], 0.02)
	require.Contains(t, r.Cost.PerPayment.Nodes, "fast validator")
	require.Contains(t, r.Cost.PerPayment.Nodes, "standard validator")
}

func TestLostRoundsUnderLoadAreCountedByReason(t *testing.T) {
	run := specimenRun(t)
	began, nodes := run.Marked(record.LoadBegan), 0
	for _, node := range run.Manifest.Nodes {
		if node.Chain == run.Main.ID {
			nodes++
		}
		for word, at := range map[string]time.Time{"outvoted": began, "split": began.Add(time.Second), "silent": began.Add(-time.Second)} {
			run.Traces[node.Name] = append(run.Traces[node.Name], trace.WordMark(trace.LostRound, word, trace.At(at)).Append(nil))
		}
	}
	require.Equal(t, map[string]int{"outvoted": nodes, "split": nodes}, diagnosis(run).LostRounds)
}
