// Package following moves the seats of a chain that follows the validators of another. It is as pure as package handoff.
package following

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"example.org/changeover/handoff"
)

const (
	// StepsPerDay makes a day of steps, however long one is.
	StepsPerDay = 24
	// However long a chain has stood still, this many blocks pass before a proof counts, or an absence is judged.
	followingBlocks = 10
)

// Rules are those by which seats follow the validators of another chain.
type Rules struct {
	// Cap is the largest share of one seat.
	Cap handoff.Fraction
	// DailyTurnover is the most power that steps move in a day. Whoever signs a block then holds more than 2/3 less
	// that share of any set of the last day. So up to 1/3, a light client that is a day behind can skip to it.
	DailyTurnover handoff.Fraction
	// MinValidators is the fewest that steps may leave.
	MinValidators int
	// Delay is how long a proof waits, and Step how often seats move and absences are judged.
	Delay, Step time.Duration
}

// Waited reports whether there has been time to show that a proof's header was forged.
func (f Rules) Waited(proven, now handoff.BlockInfo) bool {
	return now.IsPast(proven, followingBlocks, f.Delay)
}

// Seats are a set that follows, with what it remembers.
type Seats struct {
	Set handoff.Set
	// Stepped is when the last step was taken, and Judged when absences last were.
	Stepped time.Time
	Judged  handoff.BlockInfo
	// Missed counts the commits that each has missed since.
	Missed map[handoff.Address]int64
	// Suspended have been judged absent, at these times, and may have no seat for a step, or on an earlier heartbeat.
	Suspended handoff.Absentees
}

// Roll is what one block shows of those who have seats or want them.
type Roll struct {
	Now handoff.BlockInfo
	// Candidates have opted in. Their powers are those on the other chain.
	Candidates handoff.Set
	// Absent missed the last commit, Ready have a heartbeat, and Live can be counted on to sign.
	Absent, Ready, Live handoff.AddressSet
	// Heartbeats say when each of the ready was heard.
	Heartbeats handoff.Heartbeats
	// Earliest is the earliest time that a heartbeat which lands from now on can name.
	Earliest time.Time
	// Barred may never sign again. Shed are left out of whatever is offered.
	Barred, Shed handoff.AddressSet
	// Held says that the seats are not, or could not yet be, changed as offered.
	Held bool
	// Superseded says that a later set has waited, and is about to replace the candidates. A step that is due waits for it.
	Superseded bool
	// OperatorOf says whose a seat is. If it is nil, none has two.
	OperatorOf func(handoff.Address) string
}

// Next gives the seats after a block. It makes no change that lacks a live quorum, so none waits in a hold.
func (s Seats) Next(f Rules, roll Roll) Seats {
	s = s.judge(f, roll)
	safe := func(next handoff.Set) bool { return next.Without(roll.Shed).HasQuorum(roll.Live) }
	out := handoff.AddressSet{}
	maps.Copy(out, roll.Barred)
	for address := range s.Suspended {
		out[address] = true
	}
	// Removals do not wait for a step.
	if rest := s.Set.Without(out); len(rest) < len(s.Set) {
		if rest = refilled(rest, f.Cap, roll.OperatorOf); safe(rest) {
			s.Set = rest
		}
		return s
	}
	if roll.Held {
		s.Stepped = roll.Now.Time // or a step that was held would be applied together with the next
	}
	if roll.Superseded || roll.Now.Time.Sub(s.Stepped) < f.Step {
		return s
	}
	wanted := slices.DeleteFunc(roll.Candidates.Without(out), func(m handoff.Member) bool { return !s.Set.Has(m.Address) && !roll.Ready[m.Address] })
	next := s.Set
	if target := Capped(wanted, f.Cap); len(target) >= min(f.MinValidators, len(s.Set)) {
		// A day that begins with a step ends with one more.
		next = Toward(s.Set, target, f.DailyTurnover.Of(WholePower)/(StepsPerDay+1))
	}
	if safe(next) {
		s.Set, s.Stepped = next, roll.Now.Time
	}
	return s
}

// judge counts absences, and once in each step suspends those who have missed half of its blocks.
func (s Seats) judge(f Rules, roll Roll) Seats {
	missed, suspended := map[handoff.Address]int64{}, handoff.Absentees{}
	maps.Copy(missed, s.Missed)
	for _, m := range s.Set.Only(roll.Absent) {
		missed[m.Address]++
	}
	for address, since := range s.Suspended {
		// A heartbeat can outlive a short step. One from before an absence must not win the seat back, whether it has landed or yet may.
		earliest := cmp.Or(roll.Heartbeats[address].Time, roll.Earliest)
		if roll.Now.Time.Sub(since) < f.Step || earliest.Before(since) && !s.Set.Has(address) {
			suspended[address] = since
		}
	}
	s.Missed, s.Suspended = missed, suspended
	if !roll.Now.IsPast(s.Judged, followingBlocks, f.Step) {
		return s
	}
	// A commit needs only two-thirds, so a fast chain leaves out the slow as well as the dead. Less than a third
	// goes at a time, and the last few seats are taken only from those who have signed nothing.
	blocks, left, seated := roll.Now.Height-s.Judged.Height, s.Set.Total()-s.Set.Quorum(), len(s.Set)
	for _, m := range slices.SortedStableFunc(slices.Values(s.Set), func(a, b handoff.Member) int { return cmp.Compare(missed[b.Address], missed[a.Address]) }) {
		if count := missed[m.Address]; m.Power <= left && (count >= blocks || 2*count >= blocks && seated > f.MinValidators) {
			suspended[m.Address] = roll.Now.Time
			left, seated = left-m.Power, seated-1
		}
	}
	s.Judged, s.Missed = roll.Now, nil
	return s
}
