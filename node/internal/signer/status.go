package signer

import "errors"

// Status says whether a guard is withholding signatures, and why.
type Status struct {
	// Cause is one of Causes while signatures are withheld, and otherwise empty. Reason says it in words.
	Cause  string `json:"cause"`
	Reason string `json:"reason"`
	// PresentPower is that of the validators who have shown, since this node's start, that they are at its height.
	PresentPower int64 `json:"present_power"`
	TotalPower   int64 `json:"total_power"`
	// Override is the position that an operator would name to make the key sign after it. It is empty if none would be taken.
	Override string `json:"override"`
}

var causes = []struct {
	name string
	err  error
}{
	{"catching_up", errCatchingUp}, {"no_quorum", errNoQuorum}, {"listening", errListening},
	{"a_third_forgot", errTooMany}, {"forgot", errForgotten},
}

// Causes lists the values of [Status.Cause].
func Causes() (names []string) {
	for _, c := range causes {
		names = append(names, c.name)
	}
	return names
}

// Status is as of the last tick.
func (g *Guard) Status() Status {
	g.mu.Lock()
	defer g.mu.Unlock()
	j, v := g.judge, g.view
	if j.standing != doubting {
		return Status{}
	}
	s := Status{Reason: j.why.Error(), TotalPower: totalPower(v), PresentPower: j.presentPower(v)}
	for _, c := range causes {
		if errors.Is(j.why, c.err) {
			s.Cause = c.name
		}
	}
	if at, err := j.overridable(v); err == nil {
		s.Override = at.String()
	}
	return s
}
