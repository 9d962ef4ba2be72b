package door

import (
	"cmp"
	"time"
)

const (
	// refusalKept is how long an account's later transactions are refused with one, unless that is sent again.
	refusalKept = time.Second
	// An account's ages are forgotten once it has not been refused for agesKept.
	agesKept = 30 * time.Second
	// A wallet shows only the front of a long backlog. If that is deepBacklog or more, the rest counts as sent at the pace at
	// which the account has lately got in, or at slowestPace.
	deepBacklog, slowestPace = 50, 40 * time.Millisecond
)

// A refusal is what the door remembers of an account that it has turned away. It decides only the order, so another account may overwrite it.
type refusal struct {
	account uint64
	// lowest has been refused and not let in since.
	lowest mark
	// first and top are the ends of the run of sequences that have been refused, each with when it was first sent.
	first, top mark
	// latest is when it was last refused, and resumed when it was first let in after that, or 0.
	latest, resumed int64
	// wasDeep is for the time before the last that the wallet began again.
	wasDeep bool
}

// A mark is a sequence, and a time in Unix nanoseconds.
type mark struct {
	sequence uint64
	at       int64
}

// precedes is true of a transaction that would only wait in vain for its predecessor.
func (r *refusal) precedes(account, sequence uint64, now time.Time) bool {
	return r.account == account && r.lowest.sequence < sequence && now.UnixNano()-r.lowest.at < int64(refusalKept)
}

// age is about how long ago a transaction was first sent, or 0 if it is new.
func (r *refusal) age(account, sequence uint64, pace time.Duration, now time.Time) time.Duration {
	var sent int64
	switch run := r.top.sequence - r.first.sequence; {
	case r.account != account, now.UnixNano()-r.latest > int64(agesKept), sequence < r.first.sequence:
		return 0
	case sequence <= r.top.sequence:
		sent = r.first.at + int64(float64(r.top.at-r.first.at)*float64(sequence-r.first.sequence)/float64(max(1, run)))
	case r.wasDeep || r.isDeep(): // which grows no older while the account is let in
		sent = r.top.at + (now.UnixNano() - cmp.Or(r.resumed, now.UnixNano())) + int64(min(sequence-r.top.sequence, 1<<20))*int64(pace)
	default:
		return 0
	}
	return time.Duration(max(0, now.UnixNano()-sent))
}

func (r *refusal) isDeep() bool { return r.top.sequence >= r.lowest.sequence+deepBacklog }

func (r *refusal) note(account, sequence uint64, pace time.Duration, now time.Time) {
	follows, age := r.precedes(account, sequence, now), r.age(account, sequence, pace, now)
	sent := mark{sequence, now.Add(-age).UnixNano()}
	if !follows {
		r.wasDeep, r.lowest = age > 0 && r.isDeep(), mark{sequence, now.UnixNano()}
	}
	if !follows && age == 0 {
		r.account, r.first, r.top = account, sent, sent
	} else if sequence > r.top.sequence {
		r.top = sent
	}
	r.latest, r.resumed = now.UnixNano(), 0
}

func (r *refusal) noteEntry(account, sequence uint64, now time.Time) {
	if r.account != account {
		return
	}
	if r.resumed = cmp.Or(r.resumed, now.UnixNano()); r.lowest.sequence >= sequence {
		r.lowest.at = 0
	}
}
