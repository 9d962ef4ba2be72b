package handoff

import (
	"slices"
	"time"
)

// Live lists who can be counted on to sign: those who signed the last commit,
// and those with a heartbeat, unless they have fallen silent since.
func (v View) Live(signed AddressSet) AddressSet {
	live := AddressSet{}
	for address, named := range v.Heartbeats {
		if since, silent := v.Silences[address]; !silent || named.Height >= since.Height {
			live[address] = true
		}
	}
	for address := range signed {
		live[address] = true
	}
	return live
}

// Absentees holds, for each validator that an update is held for, since when.
type Absentees map[Address]time.Time

// Hold is the gate for updates. If too few members of the source's next set are
// live, it lists those to wait for; if the set may be applied, it lists nobody.
//
// No time ends the wait, since that set would stall the chain. But the stake behind the set in power may be
// unbonding, so there is a time for the alarm. Each validator has a clock of its own, so that a later
// update neither puts that off nor counts against a newcomer who has had no time.
func Hold(next Set, live AddressSet, before Absentees, now time.Time) Absentees {
	if next.HasQuorum(live) {
		return nil
	}
	absentees := Absentees{}
	for _, m := range next.Without(live) {
		since, awaited := before[m.Address]
		if !awaited {
			since = now
		}
		absentees[m.Address] = since
	}
	return absentees
}

// Needed lists the members who may not resign, since the set without any one of them is empty, or one that [Hold] would not apply.
func (s Set) Needed(live AddressSet) AddressSet {
	needed, total, present := AddressSet{}, s.Total(), s.Only(live).Total()
	for _, m := range s {
		rest := present
		if live[m.Address] {
			rest -= m.Power
		}
		if rest < quorumOf(total-m.Power) {
			needed[m.Address] = true
		}
	}
	return needed
}

// HeldUntil is when a quorum of the set will be live or have had its time. It is zero if one is live.
func (r Rules) HeldUntil(next Set, absentees Absentees) (until time.Time) {
	longestFirst := slices.SortedFunc(slices.Values(next), func(a, b Member) int {
		return absentees[a.Address].Compare(absentees[b.Address]) // the live have no time, and come first
	})
	lacking := next.Quorum()
	for _, m := range longestFirst {
		if since, absent := absentees[m.Address]; absent && lacking > 0 {
			until = since.Add(r.MaxHold)
		}
		lacking -= m.Power
	}
	return until
}

// HeldOnAndOn reports whether a hold has lasted too long, whoever it waits for. New keys cost nothing, and each has a clock of its own.
func (r Rules) HeldOnAndOn(held time.Duration) bool { return held/3 >= r.MaxHold }
