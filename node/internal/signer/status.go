package signer

import (
	"errors"

	"example.org/changeover/internal/nodestatus"
)

var causes = []struct {
	name string
	err  error
}{
	{"catching_up", errCatchingUp}, {"no_quorum", errNoQuorum}, {"listening", errListening},
	{"a_third_forgot", errTooMany}, {"forgot", errForgotten}, {"replaced_warrant", errReplaced},
}

// Causes lists the values of [nodestatus.Signing.Cause].
func Causes() (names []string) {
	for _, c := range causes {
		names = append(names, c.name)
	}
	return names
}

// Status is as of the last tick.
func (g *Guard) Status() nodestatus.Signing {
	g.mu.Lock()
	defer g.mu.Unlock()
	j, v := g.policy, g.view
	why := j.why
	if j.unheeded(v) {
		why = errReplaced
	} else if j.standing != doubting {
		return nodestatus.Signing{}
	}
	s := nodestatus.Signing{Reason: why.Error(), TotalPower: totalPower(v), PresentPower: j.presentPower(v)}
	for _, c := range causes {
		if errors.Is(why, c.err) {
			s.Cause = c.name
		}
	}
	if at, err := j.overridable(v); err == nil {
		s.Override = at.String()
	}
	return s
}
