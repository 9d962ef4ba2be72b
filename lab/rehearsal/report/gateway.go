package report

import (
	"cmp"
	"fmt"
	"math"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// Gateway is what the gateway of the chain that changes hands did to the wallets.
type Gateway struct {
	Eject string `json:"eject"` // as in the scenario
	Lanes int    `json:"lanes"`
	// Ejections counts them under load, once for each load client. Those AtWork were of a node that no fault had stopped or cut off.
	Ejections       int                `json:"ejections"`
	EjectionsAtWork int                `json:"ejections_at_work"`
	Resent          int                `json:"resent_attempts"` // all but each payment's first
	Entrances       Windows[Entrances] `json:"entrances"`
}

// Entrances are the nodes to which payments were first sent.
type Entrances struct {
	Nodes        int     `json:"nodes"`
	Busiest      string  `json:"busiest"`
	BusiestShare float64 `json:"busiest_share"`
}

func gateway(run *history.Run) Gateway {
	g := Gateway{Eject: cmp.Or(run.Manifest.Gateway, "close"), Lanes: run.Manifest.Lanes}
	timed, load := timedPayments(run)
	for _, e := range run.Ejections {
		if e.Chain == run.Main.ID && load.Holds(e.At) {
			if g.Ejections++; run.AtWork(e.Mark.Who, e.At) {
				g.EjectionsAtWork++
			}
		}
	}
	own := ownPayments(run, timed)
	for _, payment := range own {
		g.Resent += max(0, attempts(run, payment.Hashes)-1)
	}
	g.Entrances = byWindow(run, func(w window) *Entrances { return entrancesIn(w, run, own) })
	return g
}

func attempts(run *history.Run, signings []record.Hash) (count int) {
	for _, hash := range signings {
		count += run.Sendings(hash).Count
	}
	return count
}

func entrancesIn(w window, run *history.Run, payments []*history.Payment) *Entrances {
	taken, all, busiest := map[string]int{}, 0, ""
	for _, payment := range payments {
		if !w.holds(payment.Due) {
			continue
		}
		if node := run.Sendings(payment.Hashes[0]).Node; node != "" {
			all++
			if taken[node]++; taken[node] > taken[busiest] {
				busiest = node
			}
		}
	}
	if all == 0 {
		return nil
	}
	return &Entrances{len(taken), busiest, math.Round(1000*float64(taken[busiest])/float64(all)) / 1000}
}

func (g Gateway) inWords() string {
	words := fmt.Sprintf("set to %s; %s ejections, %s of them of nodes at work; %s attempts were resendings",
		g.Eject, count(g.Ejections), count(g.EjectionsAtWork), count(g.Resent))
	if last := cmp.Or(g.Entrances.After, g.Entrances.Switch); last != nil {
		words += fmt.Sprintf("; in the end wallets used %d nodes, and sent %.0f%% to %s", last.Nodes, 100*last.BusiestShare, last.Busiest)
	}
	return words
}
