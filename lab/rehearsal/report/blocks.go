package report

import (
	"slices"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// BlockGap is the time between blocks under load, on the observer's clock.
type BlockGap struct {
	BeforeMedian *float64 `json:"before_median"` // up to the first L
	Handoff      *float64 `json:"handoff"`       // from L to L+1; the longest, on a route of several
	AfterMedian  *float64 `json:"after_median"`  // from the last L+1
	Max          *float64 `json:"max"`           // a stall that never ended counts as far as it was watched

	BeforeAttack *float64 `json:"before_attack_median"`
	UnderAttack  *float64 `json:"under_attack_median"`
}

func blockGap(run *history.Run) BlockGap {
	chain, handoffs := run.Main, run.Handoffs()
	var before, after, all []time.Duration
	for height := max(chain.First, chain.TipAt(run.Marked(record.LoadBegan))); height < chain.TipAt(run.End()); height++ {
		gap := chain.SeenAt(height + 1).Sub(chain.SeenAt(height))
		all = append(all, gap)
		if len(handoffs) == 0 || height < handoffs[0].Handoff.Height {
			before = append(before, gap)
		} else if height > handoffs[len(handoffs)-1].Handoff.Height {
			after = append(after, gap)
		}
	}
	if run.Stalled() && len(chain.Blocks) > 0 {
		all = append(all, run.End().Sub(chain.SeenAt(chain.Tip())))
	}
	gap := BlockGap{BeforeMedian: quantile(before, 0.5), AfterMedian: quantile(after, 0.5), Max: quantile(all, 1)}
	gap.BeforeAttack, gap.UnderAttack = gapsAroundAttacks(run)
	return gap
}

// gapsAroundAttacks returns the medians of the gaps under load that ended before any attack, and of those that met one.
func gapsAroundAttacks(run *history.Run) (_, _ *float64) {
	var attacks []history.Span
	first := history.Never
	for _, fault := range run.Faults {
		if fault.Do == "attack" && !fault.Began.IsZero() {
			attacks, first = append(attacks, fault.Span()), history.Earliest(first, fault.Began)
		}
	}
	var before, under []time.Duration
	chain, ended := run.Main, history.Earliest(run.Marked(record.LoadEnded), run.End())
	for height := max(chain.First, chain.TipAt(run.Marked(record.LoadBegan))); len(attacks) > 0 && height <= chain.TipAt(ended); height++ {
		gap := history.Span{From: chain.SeenAt(height), To: history.Earliest(chain.SeenAt(height+1), run.Last)}
		if gap.To.Before(first) {
			before = append(before, gap.Length())
		} else if slices.ContainsFunc(attacks, func(attack history.Span) bool { return attack.Overlap(gap) > 0 }) {
			under = append(under, gap.Length())
		}
	}
	return quantile(before, 0.5), quantile(under, 0.5)
}
