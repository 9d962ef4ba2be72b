package report

import (
	"slices"
	"strings"
	"time"

	"example.org/changeover/internal/overview"
	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
	"example.org/changeover/operator/dashboard/web"
)

// A grid cuts the time under load into a bounded number of steps, so that the page stays small
// however long the run, and however many its payments.
type grid struct {
	history.Span
	step time.Duration
}

func gridOf(run *history.Run) grid {
	const mostSteps = 600
	span := underLoad(run)
	return grid{span, (span.Length()/mostSteps + time.Second).Truncate(time.Second)}
}

func (g grid) steps() int            { return int(g.Length()/g.step) + 1 }
func (g grid) index(t time.Time) int { return int(t.Sub(g.From) / g.step) }
func (g grid) at(i int) time.Time    { return g.From.Add(time.Duration(i) * g.step) }

// plots is nil for a run that never got as far as its load.
func plots(run *history.Run) *web.Plots {
	g := gridOf(run)
	if !g.From.Before(g.To) {
		return nil
	}
	p := &web.Plots{Origin: web.Seconds(g.From), WaitNote: "from when it was due until its client saw it in a block"}
	plotWaits(p, run, g)
	plotRate(p, run, g)
	plotBlocks(p, run, g)
	plotPower(p, run, g)
	markEvents(p, run, g)
	return p
}

func plotWaits(p *web.Plots, run *history.Run, g grid) {
	waits := make([][]time.Duration, g.steps())
	for _, payment := range run.Payments {
		if payment.Kind != record.Probe && g.Holds(payment.Due) && !strandedAbroad(run, payment) {
			i := g.index(payment.Due)
			waits[i] = append(waits[i], history.Earliest(payment.Saved, run.Last).Sub(payment.Due))
		}
	}
	for i, due := range waits {
		if len(due) > 0 {
			p.Typical.Add(g.at(i), *quantile(due, 0.5))
			p.Slowest.Add(g.at(i), *quantile(due, 1))
		}
	}
}

// plotRate counts over whole blocks. Counted by the clock, the rate would beat against them.
func plotRate(p *web.Plots, run *history.Run, g grid) {
	chain, saves := run.Main, map[int64]int{}
	for _, payment := range run.Payments {
		if payment.Kind != record.Probe && payment.Chain == chain {
			saves[payment.Height]++
		}
	}
	first := max(chain.First, chain.TipAt(g.From))
	since, saved := chain.SeenAt(first), 0
	for height := first + 1; height <= chain.TipAt(g.To); height++ {
		saved += saves[height]
		if seen := chain.SeenAt(height); seen.Sub(since) >= 2*g.step {
			p.Rate.Add(seen, float64(saved)/seen.Sub(since).Seconds())
			since, saved = seen, 0
		}
	}
}

func plotBlocks(p *web.Plots, run *history.Run, g grid) {
	chain := run.Main
	for height := max(chain.First, chain.TipAt(g.From)); height < chain.TipAt(g.To); height++ {
		p.Gap.Add(chain.SeenAt(height+1), chain.SeenAt(height+1).Sub(chain.SeenAt(height)).Seconds())
	}
	if last := chain.TipAt(g.To); last >= chain.First && g.To.Sub(chain.SeenAt(last)) > 10*run.Manifest.BlockTime { // a stall outlasted the load
		p.Gap.Add(g.To, g.To.Sub(chain.SeenAt(last)).Seconds())
		p.Rate.Add(g.To, 0)
	}
}

func plotPower(p *web.Plots, run *history.Run, g grid) {
	for i := range g.steps() {
		t := g.at(i)
		if signing := run.Main.SetAt(run.Main.TipAt(t) + 1); signing != nil {
			p.Signing.Add(t, percentOf(run, signing, func(node string) bool { return running(run, node, t) }))
		}
		var next *verify.Set
		for _, leg := range run.Legs {
			if !t.Before(leg.Approved) {
				next = leg.NewSet()
			}
		}
		if next != nil {
			p.Ready.Add(t, percentOf(run, next, func(node string) bool { return ready(run, node, t) }))
			p.Synced.Add(t, 100*synced(run, next, t))
		}
	}
}

func running(run *history.Run, node string, t time.Time) bool {
	said := run.StatusAt(node, t)
	return said != nil && said.Status.Stage != overview.Joining && run.AtWork(node, t)
}

func ready(run *history.Run, node string, t time.Time) bool {
	return run.AtTip(node, t) && run.StatusAt(node, t).Status.Stage == record.StageReady
}

func percentOf(run *history.Run, set *verify.Set, counts func(node string) bool) float64 {
	power := set.PowerOf(func(address verify.Address) bool { return slices.ContainsFunc(run.Main.NodesOf(address), counts) })
	return 100 * float64(power) / float64(set.Total)
}

func synced(run *history.Run, set *verify.Set, t time.Time) float64 {
	var picture overview.Picture
	for address := range set.Power {
		for _, name := range run.Main.NodesOf(address) {
			node := overview.Node{Stage: overview.Unanswered}
			if said := run.StatusAt(name, t); said != nil {
				node = overview.Node{Stage: said.Status.Stage, Fetched: said.Status.StateFetched, Total: said.Status.StateTotal}
			}
			picture.Nodes = append(picture.Nodes, node)
		}
	}
	return picture.Synced()
}

func markEvents(p *web.Plots, run *history.Run, g grid) {
	for _, leg := range run.Legs {
		p.Marks = append(p.Marks, web.Approval(leg.Approved))
		if leg.Handoff != nil {
			p.Marks = append(p.Marks, web.Handoff(leg.Handoff.Height, leg.Handoff.Seen))
		}
	}
	for _, fault := range run.Faults {
		if fault.Began.IsZero() {
			continue
		}
		mark := web.Mark{Label: strings.TrimSpace(fault.Do + " " + fault.Who), From: web.Seconds(fault.Began)}
		if !fault.Ended.IsZero() { // one that is never undone is a line, or it would shade all the rest
			mark.To = web.Seconds(history.Earliest(fault.Ended, g.To))
		}
		p.Faults = append(p.Faults, mark)
	}
}
