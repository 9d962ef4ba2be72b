package report

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// Cost is what a validator of the chain used.
type Cost struct {
	CoresMedian *float64   `json:"validator_cores_median"` // under load, while it was in the set
	RSSBytesMax int64      `json:"validator_rss_bytes_max"`
	PerPayment  PerPayment `json:"us_per_payment"`
	// Resident has, for each of the chain's nodes and each courier, its most in each twelfth of the load.
	Resident map[string][]int64 `json:"resident_bytes"`
}

// RoleCost is what the processes of one role used under load.
type RoleCost struct {
	Role        string `json:"role"`
	Processes   int    `json:"processes"`
	Before      *Cores `json:"cores_before"` // the first L, or all along if there was none
	After       *Cores `json:"cores_after"`
	RSSBytesMax int64  `json:"rss_bytes_max"`
}

// Cores sums up how many cores each of some processes used.
type Cores struct {
	Median  float64 `json:"median"`
	Max     float64 `json:"max"`
	Busiest string  `json:"busiest"`
}

// MachineCost is how hard one machine worked under load.
type MachineCost struct {
	Name         string   `json:"name"`
	BusyMedian   float64  `json:"busy_median"` // the share of its cores
	BusyMax      float64  `json:"busy_max"`
	FreeBytesMin int64    `json:"free_bytes_min"`
	Processes    []string `json:"processes"` // the first few
}

// samples are one process's usage, in order of time.
type samples []record.Entry

func usageByProcess(run *history.Run) map[string]samples {
	by := map[string]samples{}
	for _, e := range run.Usage {
		by[e.Node] = append(by[e.Node], e)
	}
	return by
}

// stretches yields the samples at the ends of those whose middles count.
func (s samples) stretches(counts func(time.Time) bool) iter.Seq2[record.Entry, record.Entry] {
	return func(yield func(from, to record.Entry) bool) {
		for i := 1; i < len(s); i++ {
			stretch := s[i].Usage.Uptime - s[i-1].Usage.Uptime
			restarted := (s[i].At.Sub(s[i-1].At) - stretch).Abs() > time.Second
			if !restarted && counts(s[i].At.Add(-stretch/2)) && !yield(s[i-1], s[i]) {
				return
			}
		}
	}
}

// cores averages the stretches that count.
func (s samples) cores(counts func(time.Time) bool) (cores float64, known bool) {
	var cpu, length time.Duration
	for from, to := range s.stretches(counts) {
		cpu, length = cpu+to.Usage.CPU-from.Usage.CPU, length+to.Usage.Uptime-from.Usage.Uptime
	}
	if length <= 0 {
		return 0, false
	}
	return rounded(float64(cpu) / float64(length)), true
}

func (s samples) peakRSS() (peak int64) {
	for _, e := range s {
		peak = max(peak, e.Usage.RSSBytes)
	}
	return peak
}

func cost(run *history.Run) Cost {
	c := Cost{PerPayment: perPayment(run), Resident: memoryOverTime(run)}
	var all []float64
	usage := usageByProcess(run)
	for _, node := range run.Manifest.Nodes {
		if node.Chain != run.Main.ID || !run.Main.EverValidates(node) {
			continue
		}
		c.RSSBytesMax = max(c.RSSBytesMax, usage[node.Name].peakRSS())
		cores, known := usage[node.Name].cores(validating(run, node))
		if known {
			all = append(all, cores)
		}
	}
	if len(all) > 0 {
		c.CoresMedian = new(median(all))
	}
	return c
}

func roleCosts(run *history.Run) (costs []RoleCost) {
	usage, before := usageByProcess(run), underLoad(run)
	after := history.Span{From: before.To, To: before.To}
	if handoffs := run.Handoffs(); len(handoffs) > 0 {
		before.To, after.From = handoffs[0].Handoff.Seen, handoffs[0].Handoff.Seen
	}
	byRole := map[string][]string{}
	for _, p := range run.Manifest.Placement {
		byRole[p.Role] = append(byRole[p.Role], p.Name)
	}
	for _, role := range slices.Sorted(maps.Keys(byRole)) {
		names := byRole[role]
		c := RoleCost{Role: role, Processes: len(names), Before: coresOf(names, usage, before), After: coresOf(names, usage, after)}
		for _, name := range names {
			c.RSSBytesMax = max(c.RSSBytesMax, usage[name].peakRSS())
		}
		costs = append(costs, c)
	}
	return costs
}

func coresOf(names []string, usage map[string]samples, during history.Span) *Cores {
	var all []float64
	var sum Cores
	for _, name := range names {
		if cores, known := usage[name].cores(during.Holds); known {
			if all = append(all, cores); cores >= sum.Max {
				sum.Max, sum.Busiest = cores, name
			}
		}
	}
	if len(all) == 0 {
		return nil
	}
	sum.Median = median(all)
	return &sum
}

// busiestMachines always has the first machine, which nothing else measures.
func busiestMachines(run *history.Run) (machines []MachineCost) {
	const shown, processesShown = 30, 8
	busy, free, load := map[string][]float64{}, map[string][]int64{}, underLoad(run)
	for _, e := range run.Strain {
		if load.Holds(e.At) {
			busy[e.Node], free[e.Node] = append(busy[e.Node], rounded(e.Strain.Busy)), append(free[e.Node], e.Strain.FreeBytes)
		}
	}
	processes := map[string][]string{}
	for _, p := range run.Manifest.Placement {
		if len(processes[p.Host]) < processesShown {
			processes[p.Host] = append(processes[p.Host], p.Name)
		}
	}
	for name, shares := range busy {
		machines = append(machines, MachineCost{name, median(shares), slices.Max(shares), slices.Min(free[name]), processes[name]})
	}
	slices.SortFunc(machines, func(a, b MachineCost) int {
		return cmp.Or(cmp.Compare(b.BusyMedian, a.BusyMedian), cmp.Compare(a.Name, b.Name))
	})
	rank := 0
	return slices.DeleteFunc(machines, func(m MachineCost) bool { rank++; return rank > shown && m.Name != run.Manifest.FirstMachine })
}

// median sorts its values.
func median(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

func rounded(x float64) float64 { return math.Round(1000*x) / 1000 }
