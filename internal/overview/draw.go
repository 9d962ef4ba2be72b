package overview

import (
	"cmp"
	"slices"
	"time"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// Any validator misses a commit now and then, since a commit does not wait for all. It is called silent once it has missed
// silentAfter more in a row, or has gone on missing them for silentFor.
const (
	silentAfter = 3
	silentFor   = 3 * time.Second
)

// Names gives validators' names by their consensus addresses, in bech32.
type Names map[string]string

// Draw makes a picture from the module's answer. That answer forgets the old set at the swap, so
// from then on the caller supplies it, or leaves it out.
func Draw(status *types.QueryStatusResponse, retired []types.Member, names Names) *Picture {
	latest := status.Changeover
	p := &Picture{
		Height: status.Height, Phase: handoff.Phase(latest.Phase), Alarm: status.Alarm,
		ShedPower: status.ShedPower, ShedAllowance: latest.ShedAllowance, Overlap: names.overlapOf(status),
		Handoffs: []int64{}, Links: []Link{}, Nodes: []Node{}, Unread: []string{},
	}
	if status.Settles != nil {
		p.Settles = *status.Settles
	}
	if p.Phase != handoff.Idle {
		p.Plan = PlanOf(latest.Plan)
		p.Plan.ID, p.Plan.Approved = latest.Id, latest.Planned.Time
		p.Plan.Handoff, p.Plan.Switched = latest.HandoffHeight, latest.SwitchTime
		p.Plan.Restart = IsRestart(latest)
	}

	active := names.describe(status.Active, func(m types.Member) Standing {
		if m.SilentSince > 0 && status.Height-m.SilentSince >= silentAfter || m.SilentFor != nil && *m.SilentFor >= silentFor {
			return Silent
		}
		return Signing
	})
	for _, address := range status.Shed {
		active = append(active, Validator{Name: cmp.Or(names[address], address), Address: address, State: Shed})
	}
	next := NewSet(names.describe(status.Next, waiting))

	switch p.Phase {
	case handoff.Committed: // the old set still has L to sign, and the new one has signed nothing
		p.Old, p.New = NewSet(names.describe(retired, always(Signing))), NewSet(names.describe(status.Active, waiting))
	case handoff.Switched, handoff.Settled:
		p.Old, p.New = NewSet(names.describe(retired, always(Retired))), NewSet(active)
	case handoff.Planned, handoff.AwaitingReadiness, handoff.Armed:
		p.Old, p.New, p.Gate = NewSet(active), next, gateOf(status)
	default:
		p.Old, p.New = NewSet(active), NewSet(nil)
	}
	if status.HeldUntil != nil {
		p.Held = &Held{Set: next, Until: *status.HeldUntil}
		if p.Phase.Pending() {
			p.Held.Set = NewSet(nil)
		}
	}
	return p
}

func gateOf(status *types.QueryStatusResponse) *Gate {
	rules, total := status.Changeover.Rules(), status.Gate.GetTotalPower()
	gate := &Gate{Open: status.Gate.GetOpen(), Reason: status.Gate.GetReason()}
	if margin := rules.Margin; margin.IsShare() { // rounded up, as the gate compares exactly
		gate.Margin = total - handoff.Fraction{Numerator: margin.Denominator - margin.Numerator, Denominator: margin.Denominator}.Of(total)
	}
	if gate.Backlog = gate.Reason == string(handoff.Backlog); gate.Backlog || gate.Reason == string(handoff.StillArriving) {
		gate.PatienceEnds = status.Changeover.PeakTime.Add(rules.Patience)
	}
	return gate
}

func waiting(m types.Member) Standing {
	if m.Ready {
		return Ready
	}
	return Missing
}

func always(standing Standing) func(types.Member) Standing {
	return func(types.Member) Standing { return standing }
}

func (n Names) describe(members []types.Member, standing func(types.Member) Standing) []Validator {
	validators := make([]Validator, len(members))
	for i, m := range members {
		validators[i] = Validator{
			Name: cmp.Or(Plain(m.Name), n[m.Address], m.Address), Address: m.Address, Power: m.Power, State: standing(m), Resignation: Plain(m.Resignation),
		}
	}
	return validators
}

// Cover reports whether every member has a name.
func (n Names) Cover(sets ...[]types.Member) bool {
	return !slices.ContainsFunc(slices.Concat(sets...), func(m types.Member) bool { return n[m.Address] == "" })
}
