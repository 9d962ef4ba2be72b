package ready

import (
	"cmp"
	"fmt"
	"maps"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
)

// overdueBlocks is how long a heartbeat may take to reach a block before that is a reason for concern.
const overdueBlocks = 10

// A Verdict says whether the chain counts a validator as ready.
type Verdict struct {
	// Missing is true if the chain wants heartbeats from the key, and has none that is live.
	Missing bool
	// Why says why the chain does not count it. It is empty if the chain does, or is counting nobody.
	Why string
	// Overdue is true once it has been missing for longer than a heartbeat takes.
	Overdue bool
}

// A Watch follows what becomes of a validator's heartbeats. The zero value is ready for use.
type Watch struct {
	// Unheard, if set before the first use, is why heartbeats that are sent would reach no block.
	Unheard string

	mu      sync.Mutex
	sent    map[string]int64 // transactions, and the height at which each was
	failure string           // of the last that was in a block
	// since is the height from which the key has been missing, with an obstacle or without.
	since      int64
	obstructed bool
	height     int64
	verdict    Verdict
}

// Sent notes a heartbeat's transaction.
func (w *Watch) Sent(tx []byte) {
	const remembered = 100 // blocks
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sent == nil {
		w.sent = map[string]int64{}
	}
	maps.DeleteFunc(w.sent, func(_ string, at int64) bool { return at < w.height-remembered })
	w.sent[string(tx)] = w.height
}

// Executed looks for the heartbeats in a block. A chain's own handlers can fail one that its mempool took.
func (w *Watch) Executed(txs [][]byte, results []*abci.ExecTxResult) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i := 0; len(w.sent) > 0 && i < min(len(txs), len(results)); i++ {
		if _, ours := w.sent[string(txs[i])]; !ours {
			continue
		}
		delete(w.sent, string(txs[i]))
		if w.failure = ""; results[i].IsErr() {
			w.failure = fmt.Sprintf("its heartbeats reach blocks, and fail there with code %d: %.200s", results[i].Code, results[i].Log)
		}
	}
}

// Note takes what the chain says after a block, and whatever kept the node from answering it.
func (w *Watch) Note(height int64, status Status, obstacle error) Verdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	missing := status.Awaited && !status.Counted
	if w.height = height; !missing || !w.verdict.Missing || (obstacle != nil) != w.obstructed {
		w.since, w.obstructed = height, obstacle != nil
	}
	if !status.Awaited {
		w.sent, w.failure = nil, ""
	}
	v := Verdict{Missing: missing, Overdue: height >= w.since+overdueBlocks}
	switch {
	case status.Unplanned:
		v.Why = "its key is not in the planned set"
	case !missing:
	case obstacle != nil:
		v.Why = "it sends no heartbeat: " + obstacle.Error()
	case w.failure != "":
		v.Why = w.failure
	case v.Overdue:
		v.Why = "it sends heartbeats, and none reaches a block: " + cmp.Or(w.Unheard, "its peers do not pass them on, or proposers leave them out")
	default:
		v.Why = "its heartbeat is on its way"
	}
	w.verdict = v
	return v
}

// Fail takes what keeps the sender from even asking the chain. It stands until the next [Watch.Note].
func (w *Watch) Fail(obstacle error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.verdict.Why = "it sends no heartbeat: " + obstacle.Error()
}

// Verdict is as of the last block.
func (w *Watch) Verdict() Verdict {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.verdict
}
