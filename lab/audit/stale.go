package audit

import (
	"regexp"
	"slices"
	"strconv"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// nothingStaleIsNewest holds what honest nodes gave as the newest state, and their claims to be ready, against the chain.
func (a *auditor) nothingStaleIsNewest() {
	named := map[string]bool{}
	for _, answer := range a.Main.Answers {
		if node, height := answer.Node, answer.Response.Height; answer.Latest && !named[node] && a.isStale(node, height, answer.At) {
			named[node] = true
			a.failf("%s gave height %d as the newest state, with the chain at %d", node, height, a.Main.TipAt(answer.At))
		}
	}
	for _, node := range a.Manifest.Nodes {
		for _, e := range a.Statuses[node.Name] {
			if node.Chain == a.Main.ID && e.Status.Stage == record.StageReady && a.isStale(node.Name, e.Status.Height, e.At) {
				a.failf("%s called itself ready at height %d, with the chain at %d", node.Name, e.Status.Height, a.Main.TipAt(e.At))
				break
			}
		}
	}
}

// readyNodesWereAsked requires the answers on which that rests. One node's may be missing for a while, if it is short of cores.
func (a *auditor) readyNodesWereAsked() {
	answered := map[string][]time.Time{}
	for _, answer := range a.Main.Answers {
		if answer.Latest {
			answered[answer.Node] = append(answered[answer.Node], answer.At)
		}
	}
	if len(answered) == 0 {
		a.missingf("any node's answer about the newest state")
		return
	}
	for _, node := range a.Manifest.Nodes {
		if node.Chain == a.Main.ID && a.Honest(node.Name) && a.readyAndUnheard(node.Name, answered[node.Name]) {
			a.caveatf("A node was ready for over %s under load, with no answer about the newest state on record.", unheardFor)
		}
	}
}

const unheardFor = 10 * time.Second

func (a *auditor) readyAndUnheard(node string, answered []time.Time) bool {
	slices.SortFunc(answered, time.Time.Compare)
	load := history.Span{From: a.Marked(record.LoadBegan), To: history.Earliest(a.Marked(record.LoadEnded), a.End())}
	var since, previous time.Time
	for _, e := range a.Statuses[node] {
		heard, _ := slices.BinarySearchFunc(answered, e.At, time.Time.Compare)
		// A node that is down gives no status either.
		if e.Status.Stage != record.StageReady || heard > 0 || !load.Holds(e.At) || e.At.Sub(previous) > unheardFor/2 {
			since, answered = e.At, answered[heard:]
		}
		if previous = e.At; e.At.Sub(since) > unheardFor {
			return true
		}
	}
	return false
}

// isStale reports whether an honest node must have known, at t, that the chain might be past a height. It goes by the second block
// after that, since the first may be known only to nodes that then died. A node that met no fault may just be short of cores, and has longer.
func (a *auditor) isStale(node string, height int64, t time.Time) bool {
	outdated := history.Span{From: a.Main.SeenAt(max(height+2, a.Main.First)), To: t}
	if outdated.Length() <= quiet || !a.Honest(node) {
		return false
	}
	allowed := history.Lately
	if a.WasSilenced(node, outdated) {
		allowed = quiet
	}
	allowance, _ := a.Slowed(node, t)
	switch {
	case outdated.Length() <= allowed+allowance:
	case a.IsStock(node):
		a.caveatf("A node on stock CometBFT answered from an old state, as it does while it catches up.")
	default:
		return true
	}
	return false
}

// searched matches the ways in which a node says which blocks lack a transaction.
var searched = regexp.MustCompile(`not found (?:up to height|in blocks \d+ to) (\d+)`)

// searchedBelow reports whether a denial names its blocks, and they end below a height.
func searchedBelow(denial string, height int64) bool {
	words := searched.FindStringSubmatch(denial)
	if words == nil {
		return false
	}
	upTo, err := strconv.ParseInt(words[1], 10, 64)
	return err == nil && upTo < height
}
