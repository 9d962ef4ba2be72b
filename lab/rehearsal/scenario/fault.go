package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Fault is something that goes wrong on purpose.
type Fault struct {
	Leg    int // the handoff of the route that At, "old" and "new" speak of, from 0
	At     Trigger
	Do     Verb
	Who    Selector      // the zero value for Cancel and Replan
	For    time.Duration // then undone; 0 means for good
	Amount Amount
	Whole  bool // a Wipe takes the whole home
}

// Verb is what a fault does.
type Verb string

// The verbs.
const (
	Kill       Verb = "kill"
	Crash      Verb = "crash"
	Leave      Verb = "leave"
	Pause      Verb = "pause"
	Wipe       Verb = "wipe"
	Rollback   Verb = "rollback"
	Corrupt    Verb = "corrupt"
	Partition  Verb = "partition"
	Slow       Verb = "slow"
	Throttle   Verb = "throttle"
	Lie        Verb = "lie"
	Equivocate Verb = "equivocate"
	Skew       Verb = "skew"
	Reorder    Verb = "reorder"
	Duplicate  Verb = "duplicate"
	Drop       Verb = "drop"
	Churn      Verb = "churn"
	Cancel     Verb = "cancel"
	Attack     Verb = "attack"
	Replan     Verb = "replan"
	Delegate   Verb = "delegate"
	OptOut     Verb = "opt_out"
	Unbond     Verb = "unbond"
	ForkHub    Verb = "fork"
	HandOver   Verb = "hand_over"
)

// Verbs lists every verb.
var Verbs = []Verb{
	Kill, Crash, Leave, Pause, Wipe, Rollback, Corrupt, Partition, Slow, Throttle,
	Lie, Equivocate, Skew, Reorder, Duplicate, Drop, Churn, Cancel, Replan, Delegate, Attack,
	OptOut, Unbond, ForkHub, HandOver,
}

// FollowVerbs are what the hub's validators may do while the chain follows them.
var FollowVerbs = []Verb{OptOut, Unbond, ForkHub, HandOver}

// IsTransaction reports whether the verb is carried out on a chain, and does nothing to any process.
func (v Verb) IsTransaction() bool {
	return v == Churn || v == Cancel || v == Replan || v == Delegate || slices.Contains(FollowVerbs, v)
}

// WireVerbs are those that need a proxy on each connection.
var WireVerbs = []Verb{Partition, Slow, Throttle}

// Amount is how much of a fault there is. The verb says which field is set.
type Amount struct {
	Duration       time.Duration // Slow, and Skew, for which it may be negative
	BytesPerSecond int64         // Throttle
	Percent        float64       // Churn: of the hub's power. Delegate: of the old set's
}

func (f Fault) String() string {
	s := strings.TrimSpace(fmt.Sprintf("%s %s", f.Do, f.Who)) + " at " + f.At.String()
	if f.Leg > 0 {
		s += fmt.Sprintf(" of handoff %d", f.Leg+1)
	}
	if f.For > 0 {
		s += " for " + f.For.String()
	}
	return s
}

func readFault(t *table) Fault {
	f := Fault{
		Leg: get(t, "handoff", 1, intBetween(1, maxCount)) - 1,
		At:  get(t, "at", Trigger{Event: Handoff, Blocks: -2}, text(ParseTrigger)),
		Do:  get(t, "do", Kill, oneOf(Verbs...)),
	}
	f.Who = readWho(t, f.Do)
	f.For = get(t, "for", 0, undoAfter)
	f.Amount = readAmount(t, f.Do)
	if f.Whole = get(t, "whole", false, asBool); f.Whole && f.Do != Wipe {
		t.refuse("whole", fmt.Errorf("only a wipe can take a whole home, not %s", f.Do))
	}
	return f
}

// undoAfter keeps "0s", which is undone at once, apart from an absent key.
func undoAfter(raw any) (time.Duration, error) {
	d, err := asDuration(raw)
	return max(d, time.Nanosecond), err
}

func readWho(t *table, do Verb) Selector {
	switch do {
	case Cancel, Replan:
		return get(t, "who", Selector{}, func(any) (Selector, error) { return Selector{}, fmt.Errorf("%s takes no who", do) })
	case Attack:
		who := get(t, "who", Selector{Group: Strangers, Pick: All}, text(ParseSelector))
		if who.Group != Strangers {
			t.refuse("who", fmt.Errorf("only a stranger can attack, not %q", who))
		}
		return who
	case OptOut, Unbond, ForkHub, HandOver:
		who := get(t, "who", Selector{Group: HubNodes, Pick: All}, text(ParseSelector))
		if who.Group != HubNodes {
			t.refuse("who", fmt.Errorf("only the hub's validators can %s, not %q", do, who))
		}
		return who
	case Churn:
		return get(t, "who", Selector{Group: HubNodes, Pick: All}, text(ParseSelector))
	}
	who := get(t, "who", Selector{Group: OldNodes, Pick: Share, Percent: 30}, text(ParseSelector))
	carriesMessages := who.Group == Relayers || who.Group == CourierProcesses
	if (do == Reorder || do == Duplicate || do == Drop) && !carriesMessages {
		t.refuse("who", fmt.Errorf("only a relayer or a courier can %s, not %q", do, who))
	}
	return who
}

func readAmount(t *table, do Verb) Amount {
	const defaultDuration = 200 * time.Millisecond
	switch do {
	case Slow:
		return Amount{Duration: get(t, "amount", defaultDuration, asDuration)}
	case Skew:
		return Amount{Duration: get(t, "amount", defaultDuration, text(parseOffset))}
	case Throttle:
		return Amount{BytesPerSecond: get(t, "amount", 20_000_000, text(parseBandwidth))}
	case Churn, Delegate:
		return Amount{Percent: get(t, "amount", 10, asShare)}
	default:
		// The other verbs have no use for it, but the key is one of every fault's.
		return get(t, "amount", Amount{}, func(any) (Amount, error) { return Amount{}, nil })
	}
}

func parseOffset(s string) (time.Duration, error) {
	size, negative := strings.CutPrefix(s, "-")
	d, err := parseDuration(strings.TrimPrefix(size, "+"))
	if negative {
		d = -d
	}
	return d, err
}

func parseBandwidth(s string) (int64, error) {
	size, found := strings.CutSuffix(s, "/s")
	n, err := parseBytes(size)
	if !found || err != nil || n == 0 {
		return 0, fmt.Errorf(`want a bandwidth such as "20MB/s", got %q`, s)
	}
	return n, nil
}

// asShare reads "10%" or 0.1, and gives a percentage.
func asShare(raw any) (float64, error) {
	if s, ok := raw.(string); ok {
		if share, ok := parseNumber(s, 1); ok {
			return 100 * share, nil
		}
		return parsePercent(s)
	}
	share, err := numberUpTo(1)(raw)
	return 100 * share, err
}
