// Command heights prints the life of each block of a rehearsal, from the marks that its nodes traced.
//
//	heights OUT/record
//
// A line begins with the time of a height's last proposal, in seconds since the first payment. It has the proposer, the transactions
// and the slowest payment's wait. Then each node has five times, in ms from that proposal: it had the block, precommitted,
// had the decision, had committed, and could serve the results. A step of several rounds has several, with slashes between.
// A payment that waited over a second follows its block, with its attempts. Faults stand between the blocks.
package main

import (
	"bufio"
	"cmp"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"example.org/changeover/internal/standard/trace"
	"example.org/changeover/lab/audit/record"
)

const (
	slowPayment = time.Second
	// A node that is further behind than this takes no part in a height.
	catchingUp = 5 * time.Second
)

type height struct {
	proposals []*proposal
	decided   time.Time                                  // first
	steps     map[string]*[trace.Vouched + 1][]time.Time // by node
	slowest   *payment
}

type proposal struct {
	by  string
	at  time.Time
	txs int
}

// proposal is the last before the decision, since a node that wakes may propose long after. It is nil if none was traced.
func (h *height) proposal() (last *proposal) {
	for _, p := range h.proposals {
		if p.at.Before(h.decided) && (last == nil || p.at.After(last.at)) {
			last = p
		}
	}
	return last
}

type payment struct {
	hash     record.Hash
	due      time.Time
	attempts []record.Entry
	saved    record.Entry
}

func (p *payment) wait() time.Duration {
	if p == nil {
		return 0
	}
	return p.saved.At.Sub(p.due)
}

type run struct {
	chain     string
	start     time.Time
	heights   map[int64]*height
	proposing map[string]*proposal // by node, the last
	pooled    map[uint64]time.Time
	payments  map[record.Hash]*payment
	faults    []record.Entry
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: heights RECORD")
	}
	manifest, err := record.ReadManifest(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	r := run{
		chain: manifest.Chain.ID, heights: map[int64]*height{}, proposing: map[string]*proposal{},
		pooled: map[uint64]time.Time{}, payments: map[record.Hash]*payment{},
	}
	for e, err := range record.Entries(os.Args[1]) {
		if err != nil {
			log.Fatal(err)
		}
		r.read(e)
	}
	if err := r.print(); err != nil {
		log.Fatal(err)
	}
}

func (r *run) at(number int64) *height {
	if r.heights[number] == nil {
		r.heights[number] = &height{steps: map[string]*[trace.Vouched + 1][]time.Time{}}
	}
	return r.heights[number]
}

func (r *run) read(e record.Entry) {
	switch {
	case e.Trace != nil:
		for mark := range trace.Marks(e.Trace.Marks) {
			r.mark(e.Node, mark)
		}
	case e.Fault != nil:
		r.faults = append(r.faults, e)
	case e.Tx != nil && e.Chain == r.chain && !e.Tx.Fixed && !e.Tx.Due.IsZero():
		hash := record.HashOf(e.Tx.Bytes)
		if r.payments[hash] = (&payment{hash: hash, due: e.Tx.Due}); r.start.IsZero() || e.Tx.Due.Before(r.start) {
			r.start = e.Tx.Due
		}
	case e.Attempt != nil && r.payments[e.Attempt.Tx] != nil:
		p := r.payments[e.Attempt.Tx]
		p.attempts = append(p.attempts, e)
	case e.Saved != nil && r.payments[e.Saved.Tx] != nil:
		p, h := r.payments[e.Saved.Tx], r.at(e.Saved.Height)
		if p.saved = e; p.wait() > h.slowest.wait() {
			h.slowest = p
		}
	}
}

func (r *run) mark(node string, mark trace.Mark) {
	at := time.Unix(0, int64(mark.At))
	switch {
	case mark.Kind == trace.Pooled:
		if p := r.proposing[node]; p != nil {
			r.pooled[mark.Subject], p.txs = at, p.txs+1
		}
	case mark.Kind == trace.Proposing:
		h := r.at(int64(mark.Subject))
		r.proposing[node] = &proposal{by: node, at: at}
		h.proposals = append(h.proposals, r.proposing[node])
	case mark.Kind > trace.Proposing && mark.Kind <= trace.Vouched:
		h := r.at(int64(mark.Subject))
		if h.steps[node] == nil {
			h.steps[node] = new([trace.Vouched + 1][]time.Time)
		}
		h.steps[node][mark.Kind] = append(h.steps[node][mark.Kind], at)
		if mark.Kind == trace.Decided && (h.decided.IsZero() || at.Before(h.decided)) {
			h.decided = at
		}
	}
}

func (r *run) since(t time.Time) float64 { return t.Sub(r.start).Seconds() }

func (r *run) print() error {
	type line struct {
		at   time.Time
		text string
	}
	var lines []line
	for _, e := range r.faults {
		lines = append(lines, line{e.At, fmt.Sprintf("fault %d on %v, ended: %t", e.Fault.Index+1, e.Fault.Nodes, e.Fault.Ended)})
	}
	for number, h := range r.heights {
		if p := h.proposal(); p != nil {
			summary := fmt.Sprintf("height %d by %s, %d txs, slowest %d", number, p.by, p.txs, h.slowest.wait().Milliseconds())
			lines = append(lines, line{p.at, summary + h.describeSteps(p.at) + r.describe(h.slowest)})
		}
	}
	slices.SortFunc(lines, func(a, b line) int { return a.at.Compare(b.at) })
	out := bufio.NewWriter(os.Stdout)
	_, _ = fmt.Fprintln(out, "from", r.start.UTC().Format(time.RFC3339Nano))
	for _, l := range lines {
		_, _ = fmt.Fprintf(out, "%.3f %s\n", r.since(l.at), l.text)
	}
	return out.Flush()
}

func (h *height) describeSteps(proposed time.Time) string {
	var text strings.Builder
	for _, node := range slices.Sorted(maps.Keys(h.steps)) {
		steps := h.steps[node]
		if voted := steps[trace.Precommitted]; len(voted) == 0 || voted[0].Sub(proposed) > catchingUp {
			continue
		}
		text.WriteString(" | " + node)
		for _, step := range steps[trace.Received:] {
			var times []string
			for _, at := range step {
				times = append(times, fmt.Sprint(at.Sub(proposed).Milliseconds()))
			}
			text.WriteString(" " + cmp.Or(strings.Join(times, "/"), "-"))
		}
	}
	return text.String()
}

func (r *run) describe(p *payment) (text string) {
	if p.wait() <= slowPayment {
		return ""
	}
	text = fmt.Sprintf("\n\tdue %.2f, with the proposer %.2f, seen at %s %.2f:", r.since(p.due), r.since(r.pooled[trace.Subject(p.hash)]), p.saved.Node, r.since(p.saved.At))
	for _, e := range p.attempts {
		text += fmt.Sprintf(" [%s %.2f to %.2f %.70s]", e.Node, r.since(e.Attempt.Sent), r.since(e.At), cmp.Or(e.Attempt.Log, "yes"))
	}
	return text
}
