package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
	"example.org/changeover/lab/rehearsal/layout"
)

// PerPayment is microseconds of CPU under load, for each payment that was saved meanwhile.
type PerPayment struct {
	// Nodes has the median of each kind of the chain's nodes: a validator while it was in the set, and any other all along.
	Nodes map[string]float64 `json:"nodes"`
	// Lab has the sum of each role of the laboratory's own. The conductor's includes the wire's proxies.
	Lab      map[string]float64 `json:"lab"`
	LabTotal float64            `json:"lab_total"`
}

// Wallets is how much of the payments' waits was the load clients' own doing.
type Wallets struct {
	Delay  *Wait `json:"own_delay_s"`
	Late   int   `json:"late"`   // payments that they held up by more than history.Punctual
	Queued int   `json:"queued"` // payments that waited for a connection
	// Short is when those late ones were saved, from and to, in seconds of load.
	Short [][2]float64 `json:"short_s"`
}

// shortGap is the least time without a late payment that ends a shortage.
const shortGap = 5 * time.Second

// perPayment returns microseconds, over the stretches that count.
func (s samples) perPayment(saves []time.Time, counts func(time.Time) bool) (micros float64, known bool) {
	savedBy := func(t time.Time) int { return sort.Search(len(saves), func(i int) bool { return saves[i].After(t) }) }
	var cpu time.Duration
	var saved int
	for from, to := range s.stretches(counts) {
		cpu, saved = cpu+to.Usage.CPU-from.Usage.CPU, saved+savedBy(to.At)-savedBy(from.At)
	}
	return math.Round(float64(cpu.Microseconds()) / float64(max(1, saved))), saved > 0
}

func perPayment(run *history.Run) PerPayment {
	costs := PerPayment{Nodes: map[string]float64{}, Lab: map[string]float64{}}
	usage, load := usageByProcess(run), underLoad(run)
	saves := make([]time.Time, len(run.Saved))
	for i, e := range run.Saved {
		saves[i] = e.At
	}

	roles := map[string]string{}
	for _, p := range run.Manifest.Placement {
		if roles[record.Conductor(p.Host)] = "conductor"; slices.Contains([]layout.Role{layout.Load, layout.Gateway, layout.Observer}, layout.Role(p.Role)) {
			roles[p.Name] = p.Role
		}
	}
	for name, role := range roles {
		if micros, known := usage[name].perPayment(saves, load.Holds); known {
			costs.Lab[role] += micros
			costs.LabTotal += micros
		}
	}

	byKind := map[string][]float64{}
	for _, node := range run.Manifest.Nodes {
		if node.Chain != run.Main.ID {
			continue
		}
		kind, counts := kindOf(run, node)+" full node", load.Holds
		if run.Main.EverValidates(node) {
			kind, counts = kindOf(run, node)+" validator", validating(run, node)
		}
		if micros, known := usage[node.Name].perPayment(saves, counts); known {
			byKind[kind] = append(byKind[kind], micros)
		}
	}
	for kind, all := range byKind {
		costs.Nodes[kind] = median(all)
	}
	return costs
}

func kindOf(run *history.Run, node record.Node) string {
	switch {
	case run.IsStock(node.Name):
		return "stock"
	case node.Fast:
		return "fast"
	}
	return "standard"
}

// validating tells whether a node was in the set, under load.
func validating(run *history.Run, node record.Node) func(time.Time) bool {
	load := underLoad(run)
	return func(t time.Time) bool {
		set := run.Main.SetAt(run.Main.TipAt(t) + 1)
		return load.Holds(t) && set != nil && set.Has(verify.AddressOf(node.PubKey))
	}
}

func wallets(run *history.Run) (w Wallets) {
	var delays []time.Duration
	began := underLoad(run).From
	for _, e := range run.Saved {
		payment := e.Saved
		if payment.Late > 0 {
			delays = append(delays, payment.Late)
		}
		if payment.Late > history.Punctual {
			w.noteLate(e.At.Sub(began))
		}
		if payment.Queued {
			w.Queued++
		}
	}
	if len(delays) > 0 {
		w.Delay = &Wait{*quantile(delays, 0.5), *quantile(delays, 0.99), *quantile(delays, 1)}
	}
	return w
}

// noteLate is told of payments in the order of their saving.
func (w *Wallets) noteLate(saved time.Duration) {
	w.Late++
	if last := len(w.Short) - 1; last >= 0 && saved.Seconds()-w.Short[last][1] < shortGap.Seconds() {
		w.Short[last][1] = math.Ceil(saved.Seconds())
	} else {
		w.Short = append(w.Short, [2]float64{math.Floor(saved.Seconds()), math.Ceil(saved.Seconds())})
	}
}

func (w *Wallets) shortages() string {
	if len(w.Short) == 0 {
		return ""
	}
	var spans []string
	for _, short := range w.Short {
		spans = append(spans, fmt.Sprintf("%.0f–%.0f s", short[0], short[1]))
	}
	return "; they were short of CPU at " + some(spans) + " of the load"
}

func (r *Report) perPaymentInWords() (facts []Fact) {
	list := func(costs map[string]float64) string {
		var parts []string
		for _, name := range slices.Sorted(maps.Keys(costs)) {
			parts = append(parts, fmt.Sprintf("%s %s", name, count(int(costs[name]))))
		}
		return strings.Join(parts, ", ")
	}
	if c := r.Cost.PerPayment; len(c.Nodes) > 0 {
		facts = append(facts, Fact{"CPU", fmt.Sprintf("µs a payment: %s; the lab %s (%s)", list(c.Nodes), count(int(c.LabTotal)), list(c.Lab))})
	}
	if w := r.Wallets; w.Delay != nil {
		facts = append(facts, Fact{"Wallets", fmt.Sprintf("they themselves added at most %s to a wait", span(&w.Delay.Max)) +
			ifAny(w.Late, "payments were late for it") + ifAny(w.Queued, "waited for a connection") + w.shortages()})
	}
	return facts
}
