package audit

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// historyIsKept holds what each node serves at the end against what it once had, and was asked to keep.
func (a *auditor) historyIsKept() {
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.Honest(node.Name) && !a.refusesAKeptBlock(node.Name) {
			a.showsItsOldestBlock(node.Name)
		}
	}
}

func (a *auditor) refusesAKeptBlock(node string) bool {
	held, stock := a.Held(node, a.End()), a.IsStock(node)
	for _, e := range a.Unserved {
		height := e.Unserved.Height
		if e.Node == node && isOfABlock(e.Unserved) && height >= a.KeptFrom(e.At) && slices.Contains(held, height) && (stock || a.isReady(node, e.At)) {
			a.failf("%s no longer serves block %d, which it had, with keep_blocks = %d and the chain at %d: %s",
				node, height, a.Manifest.KeepBlocks, a.Main.TipAt(e.At), e.Unserved.Error)
			return true
		}
	}
	return false
}

func isOfABlock(u *record.Unserved) bool { return u.Route == "block" || u.Route == "block_results" }

// isReady tells a node that has discarded a block from one that answers nothing until it has caught up.
func (a *auditor) isReady(node string, t time.Time) bool {
	e := a.StatusAt(node, t)
	return e != nil && e.Status.Stage == record.StageReady
}

// showsItsOldestBlock wants the block itself from a node that is there to be asked. Of one that has gone, it takes its last word.
// So it does of a stock node, which the surveys of 0.3.0 did not ask.
func (a *auditor) showsItsOldestBlock(node string) {
	end := a.End()
	kept := a.MustKeep(node, end.Add(-quiet)) // the survey was prepared from a record that may have been a little shorter
	switch {
	case len(kept) == 0:
	case !a.AtWork(node, end) || a.IsStock(node):
		a.lastWordIsTrue(node)
	case a.AtTip(node, end) && a.isReady(node, end) && !a.wasAskedForABlock(node, kept[0]+a.Manifest.KeepBlocks/2):
		a.missingf("%s's answer for block %d, the oldest that it must keep", node, kept[0])
	}
}

func (a *auditor) lastWordIsTrue(node string) {
	serving := a.ServingStage(node)
	for _, e := range slices.Backward(a.Statuses[node]) {
		if e.Status.Stage != serving || e.Status.Earliest == 0 {
			continue
		}
		held := a.Held(node, e.At)
		if i, _ := slices.BinarySearch(held, a.KeptFrom(e.At)); i < len(held) && held[i] < e.Status.Earliest {
			a.failf("%s last said that its blocks begin at %d, having had block %d, with keep_blocks = %d", node, e.Status.Earliest, held[i], a.Manifest.KeepBlocks)
		}
		return
	}
}

// wasAskedForABlock reports whether, after the drain, a node served a true block up to a height, or had pruned it by then.
func (a *auditor) wasAskedForABlock(node string, upTo int64) bool {
	end := a.End()
	for _, block := range a.Main.Between(0, upTo) {
		if slices.ContainsFunc(a.Main.Heights[block.Height].Claim(block.Hash).Bodies, func(body *history.Body) bool { return body.Node == node && body.At.After(end) }) {
			return true
		}
	}
	return slices.ContainsFunc(a.Unserved, func(e record.Entry) bool {
		return e.Node == node && isOfABlock(e.Unserved) && a.KeptFrom(end) <= e.Unserved.Height && e.Unserved.Height < a.KeptFrom(e.At)
	})
}
