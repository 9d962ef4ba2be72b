package audit

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

func rehearsal() Group {
	return Group{"The rehearsal was the one written", []Check{
		{ID: "run", Title: "The run was carried through", run: (*auditor).runWasCompleted},
		{ID: "wallets", Title: "The wallets kept up with the load", run: (*auditor).walletsKeptUp},
		{ID: "faults", Title: "Every fault was carried out", run: (*auditor).faultsWereCarriedOut},
		{ID: "attacks", Title: "Every attack reached a node", run: (*auditor).attacksWereDelivered},
		{ID: "comeback", Title: "Validators that faults let go reached the tip again", run: (*auditor).validatorsComeBack},
		{ID: "pruning", Title: "Blocks really were pruned", run: (*auditor).blocksWerePruned},
	}}
}

func (a *auditor) runWasCompleted() {
	for _, e := range a.Marks {
		if e.Mark.Kind == record.RunFailed {
			a.failf("%s", e.Mark.Note)
		}
	}
	for _, kind := range []record.MarkKind{record.LoadBegan, record.LoadEnded, record.DrainEnded} {
		if !a.Marked(kind).Before(history.Never) {
			a.missingf("the moment %s", kind)
		}
	}
	if a.Marked(record.DrainEnded).Before(history.Never) {
		a.nothingHeldTheDrain()
		a.loadClientsClosed()
		a.loadWentOn()
		a.surveysClosed()
	}
	a.noNodeFailed()
}

// loadClientsClosed tells a whole record of a client's payments from one that was cut short or lost.
func (a *auditor) loadClientsClosed() {
	for _, client := range a.Manifest.LoadClients {
		switch {
		case slices.ContainsFunc(a.Marks, func(e record.Entry) bool { return e.Mark.Kind == record.LoadClosed && e.Mark.Who == client }):
		case a.LostItsMachine(client):
			a.caveatf("A load client lost its machine, and its last payments with it.")
		default:
			a.missingf("the end of what %s sent", client)
		}
	}
}

// surveysClosed does as much for the surveys, whose lost part may be where a node gave a wrong answer.
func (a *auditor) surveysClosed() {
	open := 0
	for _, e := range a.Marks {
		switch e.Mark.Kind {
		case record.SurveyOpened:
			open++
		case record.SurveyClosed:
			open--
		}
	}
	if open > 0 && a.aMachineWasLost() {
		a.caveatf("A survey was cut short, in a run that lost a machine.")
	} else if open > 0 {
		a.missingf("the end of a survey")
	}
}

// loadWentOn asks for payments up to the end of the load, at something like the pace of the earlier ones.
func (a *auditor) loadWentOn() {
	const slack, payments = 30 * time.Second, 20
	offered := slices.DeleteFunc(slices.Clone(a.Payments), func(p *history.Payment) bool { return p.Kind == record.Probe })
	if len(offered) < 2 || a.Halted(a.Main) || a.aMachineWasLost() {
		return // 1.1 fails a record with none
	}
	first, last := offered[0].Due, offered[len(offered)-1].Due
	if gap := history.Earliest(a.Marked(record.LoadEnded), a.End()).Sub(last); gap > slack+payments*last.Sub(first)/time.Duration(len(offered)-1) {
		a.missingf("any payment of the last %.0f s of the load", gap.Seconds())
	}
}

// noNodeFailed keeps a restart, or a node's leaving, from hiding that a panic had stopped it.
func (a *auditor) noNodeFailed() {
	for _, e := range a.Panics {
		i := slices.IndexFunc(e.Panics.First, record.IsFatal)
		if i < 0 || e.Chain != a.Main.ID || !a.Honest(e.Node) || !slices.ContainsFunc(a.Manifest.Nodes, func(node record.Node) bool { return node.Name == e.Node }) {
			continue
		}
		corrupted := slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool { return fault.Do == "corrupt" && slices.Contains(fault.Nodes, e.Node) })
		if corrupted || a.IsStock(e.Node) {
			a.caveatf("A panic stopped a stock node, or one whose disk was corrupted, and was not held against it.")
		} else {
			a.failf("a panic stopped %s: %s", e.Node, e.Panics.First[i])
		}
	}
}

// nothingHeldTheDrain keeps a run from excusing its live checks by ending too soon.
func (a *auditor) nothingHeldTheDrain() {
	for _, relayer := range a.Manifest.Relayers {
		if !a.Awake(relayer.Name, a.End()) && a.AtWork(relayer.Name, a.End()) && !a.Stalled() {
			a.failf("the drain ended with %s asleep", relayer.Name)
		}
	}
	for _, fault := range a.Faults {
		if fault.For > 0 && fault.Span().Holds(a.End()) && !slices.Contains([]string{"churn", "cancel", "replan", "delegate"}, fault.Do) {
			a.failf("the drain ended before %s %s was undone", fault.Do, fault.Who)
		}
	}
}

func (a *auditor) faultsWereCarriedOut() {
	for _, fault := range a.Faults {
		switch {
		case fault.Error != "":
			a.failf("%s %s at %s could not be carried out: %s", fault.Do, fault.Who, fault.At, fault.Error)
		case fault.Began.IsZero():
			a.failf("%s %s at %s never came due", fault.Do, fault.Who, fault.At)
		}
	}
}

// pruningTime is how long a node may take to drop a block that nobody needs.
const pruningTime = 2 * time.Second

// PrunedBy is the newest height that every node must have pruned by the end of the drain, or
// less than the first if there is none.
func PrunedBy(run *history.Run) int64 {
	m := run.Manifest
	if m.KeepBlocks == 0 {
		return 0
	}
	const slack = 5 // a node at the tip may trail it by a few blocks
	kept := max(m.KeepBlocks, m.SnapshotBlocks)
	if slices.ContainsFunc(m.Nodes, func(node record.Node) bool { return mayNeedBlocks(run, node.Name) }) {
		kept = max(kept, m.HeldBlocks)
	}
	pruned := run.Main.TipAt(run.End().Add(-pruningTime)) - kept - slack
	for _, node := range m.Nodes {
		if node.Chain == run.Main.ID && run.NeverCameBackFromACut(node.Name) { // so its peers keep its next block for an hour
			pruned = min(pruned, run.Main.TipAt(run.LastAtTip(node.Name))-m.HeldBlocks-slack)
		}
	}
	return pruned
}

// mayNeedBlocks reports whether a node of the chain ended behind the tip, and was heard from so
// lately that its peers are right to keep blocks for it.
func mayNeedBlocks(run *history.Run, node string) bool {
	end := run.End()
	lately := history.Span{From: end.Add(-time.Duration(run.Manifest.HeldBlocks) * run.Manifest.BlockTime), To: end}
	behind := !run.AtTip(node, end) || !run.AtTip(node, end.Add(-pruningTime))
	return behind && slices.ContainsFunc(run.Statuses[node], func(e record.Entry) bool { return lately.Holds(e.At) })
}

func (a *auditor) blocksWerePruned() {
	pruned := PrunedBy(a.Run)
	if pruned < a.Main.First || !a.canBeAsked(a.Main) {
		return
	}
	if !slices.ContainsFunc(a.Unserved, func(e record.Entry) bool { return e.Chain == a.Main.ID && e.Unserved.Route == "block" }) {
		a.missingf("any node's word that it has pruned a block")
	}
	for _, block := range a.Main.Between(0, pruned) {
		for _, body := range a.Main.Heights[block.Height].Claim(block.Hash).Bodies {
			if body.At.After(a.End()) && a.AtTip(body.Node, a.End()) && !a.keepsAll(body.Node) {
				a.failf("%s still had block %d, %d below the tip, with keep_blocks = %d", body.Node, block.Height, a.Main.TipAt(a.End())-block.Height, a.Manifest.KeepBlocks)
			}
		}
	}
}
