package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Phase is when the nodes that joined for a leg finished one part of that, in seconds from the plan's approval.
// A time is null if so many never finished. Nodes are asked once a second.
type Phase struct {
	Name     string   `json:"name"`
	Nodes    int      `json:"nodes"`
	Half     *float64 `json:"half_s"`
	Most     *float64 `json:"p90_s"`
	Last     *float64 `json:"last_s"`
	LastNode string   `json:"last_node"`
	// LastFaults are the verbs of the faults that held that node meanwhile.
	LastFaults []string `json:"last_faults"`
}

var phaseNames = [...]string{"sync", "catching_up", "ready", "first_vote"}

const readyPhase = 2

// A joining is when one node finished each phase, or Never.
type joining [len(phaseNames)]time.Time

// joinings has the nodes of a leg's new set that were not at the tip when its plan was approved.
func joinings(run *history.Run, leg *history.Leg) map[string]joining {
	all := map[string]joining{}
	for _, node := range run.Manifest.Nodes {
		address, set := verify.AddressOf(node.PubKey), leg.NewSet()
		if set == nil || node.Chain != run.Main.ID || !set.Has(address) || run.AtTip(node.Name, leg.Approved) {
			continue
		}
		first := func(done func(record.Entry) bool) time.Time {
			for _, e := range run.Statuses[node.Name] {
				if e.At.After(leg.Approved) && done(e) {
					return e.At
				}
			}
			return history.Never
		}
		all[node.Name] = joining{
			first(func(e record.Entry) bool { return e.Status.Stage != record.StageJoining && e.Status.Height > 0 }),
			first(func(e record.Entry) bool { return run.AtTip(node.Name, e.At) }),
			first(func(e record.Entry) bool { return e.Status.Stage == record.StageReady && run.AtTip(node.Name, e.At) }),
			firstVote(run.Main, leg, address),
		}
	}
	return all
}

// firstVote is when the first block after L was seen whose commit has a validator's precommit.
func firstVote(chain *history.Chain, leg *history.Leg, address verify.Address) time.Time {
	if leg.Handoff == nil {
		return history.Never
	}
	for _, block := range chain.Between(leg.Handoff.Height, chain.Tip()) {
		for _, commit := range chain.Heights[block.Height].Commits {
			if commit.Precommits.ForBlock(address) {
				return block.Seen
			}
		}
	}
	return history.Never
}

// inOrder lists the nodes by when they finished a phase.
func inOrder(all map[string]joining, phase int) []string {
	return slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(all[a][phase].Compare(all[b][phase]), cmp.Compare(a, b)) })
}

// finishedBy is when a share of the nodes, of which there are some, had finished a phase.
func finishedBy(all map[string]joining, phase int, share float64) time.Time {
	return all[inOrder(all, phase)[int(math.Ceil(share*float64(len(all))))-1]][phase]
}

func phases(run *history.Run, leg *history.Leg) []Phase {
	all, figures := joinings(run, leg), []Phase{}
	if len(all) == 0 {
		return figures
	}
	for phase, name := range phaseNames {
		after := func(share float64) *float64 { return between(leg.Approved, finishedBy(all, phase, share)) }
		p := Phase{Name: name, Nodes: len(all), Half: after(0.5), Most: after(0.9), Last: after(1), LastNode: inOrder(all, phase)[len(all)-1], LastFaults: []string{}}
		meanwhile := history.Span{From: leg.Approved, To: all[p.LastNode][phase]}
		for _, fault := range run.Faults {
			if slices.Contains(fault.Nodes, p.LastNode) && !fault.Began.IsZero() && fault.Span().Overlap(meanwhile) > 0 {
				p.LastFaults = append(p.LastFaults, fault.Do)
			}
		}
		figures = append(figures, p)
	}
	return figures
}

// phaseTable is that of the first leg. report.json has the others.
func (r *Report) phaseTable() Table {
	if len(r.Legs) == 0 {
		return nil
	}
	table := Table{{"Joining nodes, from the plan", "half", "90%", "the last", "which"}}
	for _, p := range r.Legs[0].Phases {
		last := p.LastNode
		if len(p.LastFaults) > 0 {
			last += " (" + strings.Join(p.LastFaults, ", ") + ")"
		}
		table = append(table, []string{strings.ReplaceAll(p.Name, "_", " "), figure("%.1f s", p.Half), figure("%.1f s", p.Most), figure("%.1f s", p.Last), last})
	}
	return table
}
