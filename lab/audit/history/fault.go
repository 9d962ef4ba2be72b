package history

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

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
	// Anyone may attack or delegate, and governance may vote, on any day. Nor may anything that a followed chain does slow its follower.
	everyday = []string{"attack", "delegate", "replan", "opt_out", "unbond", "fork", "hand_over"}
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
	misbehaving := dishonest
	if !r.voters[name] {
		misbehaving = []string{"lie"} // it has nothing to sign twice
	}
	return r.withinReach(name, t) && !r.held(name, instant, misbehaving)
}

// withinReach is as AtWork, but for one who may be misbehaving.
func (r *Run) withinReach(name string, t time.Time) bool {
	return !r.held(name, Span{t, t.Add(1)}, silencing) && !r.cutOffBySentries(name, t)
}

// NeverCameBackFromACut reports whether a fault has made a node's connections fall silent since it was last at the tip, where it did not end.
func (r *Run) NeverCameBackFromACut(node string) bool {
	return !r.AtTip(node, r.End()) && r.held(node, Span{r.LastAtTip(node), r.End()}, []string{"pause", "partition"})
}

// WasSilenced reports whether faults stopped or cut off a node, or one of its sentries, during a span.
func (r *Run) WasSilenced(node string, during Span) bool {
	return slices.ContainsFunc(r.Faults, func(fault *Fault) bool {
		return slices.Contains(silencing, fault.Do) && fault.Span().Overlap(during) > 0 && r.Holds(fault, node)
	})
}

// Slowed reports whether faults delayed at t what a node hears or says, and how much longer it may then take to fetch
// anything. A cap on the bandwidth of any node of the chain may, since that can be the node that it fetches from.
func (r *Run) Slowed(node string, t time.Time) (allowance time.Duration, slowed bool) {
	const trips, largestPiece = 20, 16 << 20 // a handshake, a request and a block; and a chunk of a snapshot
	for _, fault := range r.Faults {
		switch {
		case !fault.Span().Holds(t):
		case fault.Do == "slow" && r.Holds(fault, node):
			delay, _ := time.ParseDuration(fault.Amount) // one that cannot be read allows nothing
			allowance, slowed = allowance+trips*delay, true
		case fault.Do == "throttle" && slices.ContainsFunc(r.Manifest.Nodes, func(n record.Node) bool { return n.Chain == r.Main.ID && slices.Contains(fault.Nodes, n.Name) }):
			if rate, _ := humanize.ParseBytes(strings.TrimSuffix(fault.Amount, "/s")); rate > 0 {
				allowance += time.Duration(largestPiece/rate) * time.Second
			}
			slowed = true
		}
	}
	return allowance, slowed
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

// HasQuorum reports whether a chain had, at t, a quorum for the height that it was deciding.
func (r *Run) HasQuorum(chain *Chain, t time.Time) bool {
	return r.hasHonestQuorum(chain, t) || r.goesOnWithLiars(chain, t)
}

// goesOnWithLiars reports whether those who were told to misbehave made up a quorum at t, and blocks were being made.
func (r *Run) goesOnWithLiars(chain *Chain, t time.Time) bool {
	set := chain.SetAt(chain.TipAt(t) + 1)
	reachable := func(address verify.Address) bool {
		return !slices.ContainsFunc(chain.NodesOf(address), func(node string) bool { return !r.withinReach(node, t) })
	}
	window := r.fewBlocks()
	from := Earliest(t, r.Last.Add(-window))
	return set.Quorum(reachable) && !r.SetAtWork(chain, set, t) && chain.TipAt(from.Add(window)) >= chain.TipAt(from)+3
}

// fewBlocks is ample time for three blocks, on a chain whose proposers are not all there.
func (r *Run) fewBlocks() time.Duration { return 10*time.Second + 3*r.Manifest.BlockTime }

// hasHonestQuorum goes by the faults alone.
func (r *Run) hasHonestQuorum(chain *Chain, t time.Time) bool {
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
