package signer

import (
	"errors"
	"fmt"
	"time"

	"example.org/changeover/internal/nodestatus"
)

var causes = []struct {
	name string
	err  error
}{
	{"catching_up", errCatchingUp}, {"no_quorum", errNoQuorum}, {"listening", errListening},
	{"a_third_forgot", errTooMany}, {"forgot", errLostState}, {"replaced_warrant", errReplaced}, {"no_lease", errNoLease},
	{"long_absence", errAbsent}, {"cannot_sign", nodestatus.ErrCannotSign},
}

// Causes lists the values of [nodestatus.Signing.Cause].
func Causes() (names []string) {
	for _, c := range causes {
		names = append(names, c.name)
	}
	return names
}

func causeOf(why error) (name string) {
	for _, c := range causes {
		if errors.Is(why, c.err) {
			name = c.name
		}
	}
	return name
}

// Status is as of the last tick.
func (g *Guard) Status() nodestatus.Signing {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.status()
	g.lastStatus.Store(&s)
	return s
}

// StatusAtOnce never waits for the lock, which is held for as long as a remote signer takes to answer. It then gives the last [Guard.Status].
func (g *Guard) StatusAtOnce() nodestatus.Signing {
	if since := g.owedSince.Load(); since != nil && time.Since(*since) > silentAfter {
		return nodestatus.Signing{Cause: causeOf(errSilent), Reason: errSilent.Error()}
	}
	if !g.mu.TryLock() {
		return *g.lastStatus.Load()
	}
	defer g.mu.Unlock()
	return g.status()
}

func (g *Guard) status() nodestatus.Signing {
	j, v := g.policy, g.view
	why := j.leaseReason(v)
	if j.unheeded(v) {
		why = errReplaced
	} else if j.standing != doubting {
		if why = g.inability(); why == nil {
			return nodestatus.Signing{}
		}
	}
	if trouble := g.claimant.trouble.Load(); trouble != nil && errors.Is(why, errNoLease) {
		why = fmt.Errorf("%w; its last claim was refused: %s", why, (*trouble).Error())
	}
	s := nodestatus.Signing{Cause: causeOf(why), Reason: why.Error(), TotalPower: totalPower(v), PresentPower: j.presentPower(v), Standby: j.holderIsAtWork(v)}
	if at, err := j.overridable(v); err == nil {
		s.Override = at.String()
	}
	return s
}
