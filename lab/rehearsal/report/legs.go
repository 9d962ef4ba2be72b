package report

import (
	"cmp"
	"slices"

	"example.org/changeover/lab/audit/history"
)

// A Leg is the figures of one handoff of the route.
type Leg struct {
	Source         string   `json:"source"`
	HandoffHeight  *int64   `json:"handoff_height"`
	Took           *float64 `json:"plan_to_handoff_s"`
	Gap            *float64 `json:"block_gap_s"` // from L to L+1
	Wait           *Wait    `json:"wait_s"`      // in its switch window, as is the rate
	OwnWait        *Wait    `json:"own_wait_s"`
	Rate           *float64 `json:"rate"`
	LastRecovered  *float64 `json:"last_recovered_s"`
	AllRecovered   *float64 `json:"all_recovered_s"`
	QuorumReady    *float64 `json:"quorum_ready_s"`
	AllReady       *float64 `json:"all_ready_s"`
	OldUploadShare *float64 `json:"old_upload_share"`

	// Slowest is the longest wait of a payment due from this plan until the next. Switch windows may overlap, and these do not.
	Slowest *float64 `json:"slowest_s"`
	// Resident is the memory of each courier and each node of the chain, when it was last measured before L.
	Resident map[string]int64 `json:"resident_bytes"`
	Phases   []Phase          `json:"phases"`

	linkLost bool
}

func legs(run *history.Run) []Leg {
	all := []Leg{}
	timed, load := timedPayments(run)
	own, usage := ownPayments(run, timed), usageOfProduct(run)
	for _, leg := range run.Legs {
		l := Leg{
			Source:         leg.Source,
			QuorumReady:    between(leg.Approved, run.ClaimedReadyAt(leg, history.Quorum)),
			AllReady:       between(leg.Approved, run.ClaimedReadyAt(leg, history.All)),
			OldUploadShare: oldUploadShare(run, leg),
			Phases:         phases(run, leg),
		}
		if wait := waitIn(untilNextPlan(run, leg), timed, run.Last); wait != nil {
			l.Slowest = &wait.Max
		}
		if handoff := leg.Handoff; handoff != nil {
			l.Took, l.Resident = between(leg.Approved, handoff.Seen), residentAt(usage, handoff.Seen)
			switching := window{}.with(handoff.Seen.Add(-beforeL), handoff.Seen.Add(afterL))
			recovered, allDid := lastRecovered(run, leg)
			l.HandoffHeight, l.Gap = &handoff.Height, between(handoff.Seen, run.Main.SeenAt(handoff.Height+1))
			l.Wait, l.OwnWait, l.Rate = waitIn(switching, timed, run.Last), waitIn(switching, own, run.Last), rateIn(switching, load, timed)
			l.LastRecovered, l.AllRecovered, l.linkLost = recovered, allRecovered(run, leg), !allDid
		}
		all = append(all, l)
	}
	return all
}

func untilNextPlan(run *history.Run, leg *history.Leg) window {
	if next := run.After(leg); next != nil {
		return window{{From: leg.Approved, To: next.Approved}}
	}
	return window{{From: leg.Approved, To: history.Never}}
}

// takeTheWorst picks each figure apart, so that two good handoffs cannot hide a bad one. What never came is worst of all.
func (r *Report) takeTheWorst() {
	r.Payments.Wait.Switch, r.Payments.OwnWait.Switch, r.Payments.Rate.Switch = nil, nil, nil
	for _, l := range r.Legs {
		r.BlockGap.Handoff = most(r.BlockGap.Handoff, l.Gap)
		r.Links.LastRecovered = most(r.Links.LastRecovered, l.LastRecovered)
		r.Links.AllRecovered = most(r.Links.AllRecovered, l.AllRecovered)
		r.Sync.QuorumReady = most(r.Sync.QuorumReady, l.QuorumReady)
		r.Sync.AllReady = most(r.Sync.AllReady, l.AllReady)
		r.Sync.OldUploadShare = most(r.Sync.OldUploadShare, l.OldUploadShare)
		if rate := r.Payments.Rate.Switch; rate == nil || l.Rate != nil && *l.Rate < *rate {
			r.Payments.Rate.Switch = l.Rate
		}
		r.Payments.Wait.Switch = worseWait(r.Payments.Wait.Switch, l.Wait)
		r.Payments.OwnWait.Switch = worseWait(r.Payments.OwnWait.Switch, l.OwnWait)
	}
	for figure, missed := range map[**float64]func(Leg) bool{
		&r.BlockGap.Handoff:    func(l Leg) bool { return l.HandoffHeight != nil && l.Gap == nil },
		&r.Links.LastRecovered: func(l Leg) bool { return l.linkLost },
		&r.Links.AllRecovered:  func(l Leg) bool { return l.HandoffHeight != nil && l.AllRecovered == nil },
		&r.Sync.QuorumReady:    func(l Leg) bool { return l.QuorumReady == nil },
		&r.Sync.AllReady:       func(l Leg) bool { return l.AllReady == nil },
	} {
		if slices.ContainsFunc(r.Legs, missed) {
			*figure = nil
		}
	}
}

func worseWait(a, b *Wait) *Wait {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &Wait{max(a.P50, b.P50), max(a.P99, b.P99), max(a.Max, b.Max)}
}

func most(a, b *float64) *float64 {
	if a == nil || b != nil && *b > *a {
		return b
	}
	return a
}
