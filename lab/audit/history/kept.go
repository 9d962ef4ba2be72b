package history

import (
	"slices"
	"strings"
	"time"

	"example.org/changeover/lab/audit/record"
)

// KeptFrom is the oldest height that the chain's nodes were asked to keep, at t.
func (r *Run) KeptFrom(t time.Time) int64 {
	// A node may have gone a little further than the observer has seen.
	return r.keptBelow(r.Main.TipAt(t.Add(time.Second)) + 2)
}

func (r *Run) keptBelow(tip int64) int64 {
	if r.Manifest.KeepBlocks == 0 {
		return 1
	}
	return max(1, tip+1-r.Manifest.KeepBlocks)
}

// Held lists, oldest first, heights whose blocks a node had by t on its present disk: the two ends of
// what it said it held, each time that it was ready. It cannot discard what a fault has destroyed.
func (r *Run) Held(node string, t time.Time) (heights []int64) {
	var since time.Time
	for _, fault := range r.Faults {
		if span := fault.Span(); fault.destroysBlocksOf(node) && span.From.Before(Never) {
			since = Latest(since, span.To)
		}
	}
	serving := r.ServingStage(node)
	for _, e := range r.Statuses[node] {
		if s := e.Status; (Span{since, t}).Holds(e.At) && s.Stage == serving && 0 < s.Earliest && s.Earliest <= s.Height {
			heights = append(heights, s.Earliest, s.Height)
		}
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

// ServingStage is the stage in which a node serves every block that it has. A stock node has no stages, and always does.
func (r *Run) ServingStage(node string) string {
	if r.IsStock(node) {
		return ""
	}
	return record.StageReady
}

// destroysBlocksOf is false of a corrupt that is known to have spared CometBFT's stores of blocks and results.
func (f *Fault) destroysBlocksOf(node string) bool {
	flipped, known := f.Flipped[node]
	holdsBlocks := func(path string) bool {
		return strings.Contains(path, "blockstore.db/") || strings.Contains(path, "state.db/")
	}
	return f.LosesDisks() && slices.Contains(f.Nodes, node) && (!known || slices.ContainsFunc(flipped, holdsBlocks))
}

// MustKeep lists those of the heights that a node held by t which it must still have a while later.
func (r *Run) MustKeep(node string, t time.Time) []int64 {
	const survey = 10 * time.Second // the chain goes on while the nodes are asked
	from := r.keptBelow(r.Main.TipAt(r.End()) + min(r.Manifest.KeepBlocks/2, int64(survey/r.Manifest.BlockTime)))
	return slices.DeleteFunc(r.Held(node, t), func(height int64) bool { return height < from })
}
