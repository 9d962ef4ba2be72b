package report

import (
	"time"

	"changeover/audit/history"
	"changeover/audit/record"
)

// BlockGap is the time between blocks under load, on the observer's clock.
type BlockGap struct {
	BeforeMedian *float64 `json:"before_median"` // up to the first L
	Handoff      *float64 `json:"handoff"`       // from L to L+1; the longest, on a route of several
	AfterMedian  *float64 `json:"after_median"`  // from the last L+1
	Max          *float64 `json:"max"`           // a stall that never ended counts as far as it was watched
}

func blockGap(run *history.Run) BlockGap {
	chain, handoffs := run.Main, run.Handoffs()
	var before, after, all []time.Duration
	for height := max(1, chain.TipAt(run.Marked(record.LoadBegan))); height < chain.TipAt(run.End()); height++ {
		gap := chain.SeenAt(height + 1).Sub(chain.SeenAt(height))
		all = append(all, gap)
		if len(handoffs) == 0 || height < handoffs[0].Handoff.Height {
			before = append(before, gap)
		} else if height > handoffs[len(handoffs)-1].Handoff.Height {
			after = append(after, gap)
		}
	}
	if run.Stalled() && chain.Tip() > 0 {
		all = append(all, run.End().Sub(chain.SeenAt(chain.Tip())))
	}
	return BlockGap{BeforeMedian: quantile(before, 0.5), AfterMedian: quantile(after, 0.5), Max: quantile(all, 1)}
}
