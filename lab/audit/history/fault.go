package history

import (
	"maps"
	"slices"
	"time"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/audit/verify"
)

// A Fault is a planned fault, and what became of it.
type Fault struct {
	record.PlannedFault
	Nodes        []string
	Began, Ended time.Time // zero if it did not
	Error        string
	Flipped      map[string][]string // by node: the files that it corrupted
}

// The verbs of faults, by what they do to those whom they hold.
var (
	silencing  = []string{"kill", "crash", "leave", "pause", "wipe", "rollback", "corrupt", "partition", "drop"}
	dishonest  = []string{"lie", "equivocate"}
	forgetting = []string{"wipe", "rollback"}
	damaging   = []string{"wipe", "rollback", "corrupt"}
	// Anyone may attack or delegate, and governance may vote, on any day.
	everyday = []string{"attack", "delegate", "replan"}
)

func (r *Run) addFault(e record.Entry) {
	if e.Fault.Index < 0 || e.Fault.Index >= len(r.Manifest.Faults) {
		return
	}
	fault := r.Faults[e.Fault.Index]
	if len(e.Fault.Nodes) > 0 {
		fault.Nodes = e.Fault.Nodes
	}
	maps.Copy(fault.Flipped, e.Fault.Flipped) // each machine tells of its own nodes
	switch {
	case e.Fault.Error != "":
		fault.Error = e.Fault.Error
	case e.Fault.Ended:
		fault.Ended = Latest(fault.Ended, e.At)
	case fault.Began.IsZero() || e.At.Before(fault.Began): // each machine that has a part in it says so
		fault.Began = e.At
	}
}

// Unplanned stands for the trigger of a fault that was the loss of a machine.
const Unplanned = "unplanned"

// addLoss counts a lost machine's processes as killed. One writer records all losses, so they come in order.
func (r *Run) addLoss(e record.Entry) {
	loss := record.PlannedFault{At: Unplanned, Do: "kill", Who: "machine:" + e.Loss.Host}
	if !e.Loss.Ended {
		r.Faults = append(r.Faults, &Fault{PlannedFault: loss, Nodes: e.Loss.Processes, Began: e.At})
		return
	}
	for _, fault := range r.Faults {
		if fault.PlannedFault == loss && fault.Ended.IsZero() {
			fault.Ended = e.At
		}
	}
}

// LostItsMachine reports whether the end of what a process recorded may have gone with its machine.
func (r *Run) LostItsMachine(name string) bool {
	return slices.ContainsFunc(r.Faults, func(fault *Fault) bool { return fault.At == Unplanned && slices.Contains(fault.Nodes, name) })
}

// Excuses reports whether the fault is of a kind that may earn the system more time.
func (f *Fault) Excuses() bool { return !slices.Contains(everyday, f.Do) }

// LosesDisks reports whether the fault destroys what its nodes had stored.
func (f *Fault) LosesDisks() bool { return slices.Contains(damaging, f.Do) }

// Span is the time for which the fault held.
func (f *Fault) Span() Span {
	switch {
	case f.Began.IsZero():
		return Span{Never, Never}
	case f.Ended.IsZero():
		return Span{f.Began, Never}
	default:
		return Span{f.Began, f.Ended}
	}
}

func (r *Run) nameLiars() {
	r.dishonest = map[string]bool{}
	for _, node := range r.Manifest.Nodes {
		for _, fault := range r.Faults {
			if slices.Contains(dishonest, fault.Do) && slices.Contains(fault.Nodes, node.Name) {
				r.dishonest[node.Name] = true
				r.dishonest[""] = r.dishonest[""] || fault.Do == "lie" // a gateway may have asked it
			}
		}
	}
}

// Honest reports whether a node was never told to lie or equivocate.
func (r *Run) Honest(node string) bool { return !r.dishonest[node] }

// HonestKey reports whether only honest nodes of the chain hold a key.
func (c *Chain) HonestKey(address verify.Address) bool {
	return !slices.ContainsFunc(c.NodesOf(address), func(node string) bool { return !c.run.Honest(node) })
}

// NodesOf names the chain's nodes that hold a key.
func (c *Chain) NodesOf(address verify.Address) []string { return c.holders[address] }

// held reports whether a fault with one of these verbs held someone during a span.
func (r *Run) held(name string, during Span, verbs []string) bool {
	return slices.ContainsFunc(r.Faults, func(fault *Fault) bool {
		return fault.Span().Overlap(during) > 0 && slices.Contains(verbs, fault.Do) && slices.Contains(fault.Nodes, name)
	})
}

// AtWork reports whether a node, relayer or courier was running, reachable and honest at t, as
// far as faults go.
func (r *Run) AtWork(name string, t time.Time) bool {
	instant := Span{t, t.Add(1)}
	return !r.held(name, instant, silencing) && !r.held(name, instant, dishonest) && !r.cutOffBySentries(name, t)
}

// Slowed reports whether faults delayed at t what a node hears or says. A cap on any node's bandwidth
// may, since that can be the node that it fetches from.
func (r *Run) Slowed(node string, t time.Time) bool {
	return slices.ContainsFunc(r.Faults, func(fault *Fault) bool {
		return fault.Span().Holds(t) && (fault.Do == "throttle" || fault.Do == "slow" && r.holds(fault, node))
	})
}

// SetAtWork reports whether faults left a quorum of a set at work on a chain at t.
func (r *Run) SetAtWork(chain *Chain, set *verify.Set, t time.Time) bool {
	return set.Quorum(r.keysAtWork(chain, t))
}

func (r *Run) keysAtWork(chain *Chain, t time.Time) func(verify.Address) bool {
	return func(address verify.Address) bool {
		return !slices.ContainsFunc(chain.NodesOf(address), func(node string) bool { return !r.AtWork(node, t) })
	}
}

// HasQuorum reports whether faults left a chain, at t, a quorum for the height that it was deciding.
func (r *Run) HasQuorum(chain *Chain, t time.Time) bool {
	tip := chain.TipAt(t)
	set := chain.SetAt(tip + 1)
	return set == nil || r.SetAtWork(chain, set, t) && !r.forgotVotes(chain, tip, t) && !r.noneToHandTo(chain, tip, t)
}

// noneToHandTo reports whether the height after tip is an L, and faults left at t less than a third of
// the new set. The stall that must then come begins before L and not after it, so that L cannot be lost.
func (r *Run) noneToHandTo(chain *Chain, tip int64, t time.Time) bool {
	if block := chain.Block(tip); chain != r.Main || block == nil || block.Body == nil || !block.Body.Swaps {
		return false
	}
	i := slices.IndexFunc(r.Legs, func(leg *Leg) bool { return leg.Handoff == nil || leg.Handoff.Height > tip })
	return i >= 0 && r.Legs[i].NewSet() != nil && 3*r.Legs[i].NewSet().PowerOf(r.keysAtWork(chain, t)) < r.Legs[i].NewSet().Total
}

// forgotVotes reports whether, by t, a third or more of the set had voted at the height after tip and
// then lost its sign state. Those cannot vote at that height again without risking a double-sign.
func (r *Run) forgotVotes(chain *Chain, tip int64, t time.Time) bool {
	said, set := chain.Heights[tip+1], chain.SetAt(tip+1)
	if said == nil {
		return false
	}
	forgot := map[verify.Address]bool{}
	for _, fault := range r.Faults {
		if !slices.Contains(forgetting, fault.Do) || fault.Span().From.After(t) {
			continue
		}
		for _, vote := range said.Votes {
			signer := verify.Address(vote.ValidatorAddress)
			held := slices.ContainsFunc(chain.NodesOf(signer), func(node string) bool { return slices.Contains(fault.Nodes, node) })
			// A fault is recorded as it begins, a moment before its nodes are dead.
			forgot[signer] = forgot[signer] || held && vote.Timestamp.Before(fault.Began.Add(time.Second))
		}
	}
	return 3*set.PowerOf(func(address verify.Address) bool { return forgot[address] }) >= set.Total
}

// turningPoints lists the moments at which who is at work, or who is needed, can change.
func (r *Run) turningPoints(chains ...*Chain) []time.Time {
	var moments []time.Time
	for _, e := range r.Marks {
		moments = append(moments, e.At)
	}
	for _, chain := range chains {
		moments = append(moments, chain.SeenAt(1))
		for _, block := range chain.Changes() {
			moments = append(moments, block.Seen)
		}
		for _, block := range chain.Blocks {
			if block.Body != nil && block.Body.Swaps {
				moments = append(moments, block.Seen)
			}
		}
		for _, fault := range r.Faults {
			span := fault.Span()
			moments = append(moments, span.From, span.To, chain.SeenAt(chain.TipAt(span.To)+1))
		}
	}
	return moments
}
