package follow

import (
	"fmt"
	"time"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/follow/types"
)

// standing is how a seating stands at the end of a block.
type standing struct {
	*types.Seating
	proofs            *proofs
	seats, candidates handoff.Set
	barred            handoff.AddressSet
	rules             handoff.Rules
	now               time.Time
	awaitsStakes      bool
}

// trouble says why there can be no swap to the seats or, once they are in power, why the alarm is raised.
func (s standing) trouble() string {
	terms, set := s.Terms, s.proofs.Set
	switch shortage := s.shortage(); {
	case s.proofs.cutOff != "":
		return s.proofs.cutOff
	case s.proofs.Newest().GetUnstaked():
		return fmt.Sprintf("fewer than %d of the present validators of %s can opt in, since they are not those of its staking", terms.MinValidators, terms.ChainId)
	case set == nil || !s.InPower && !set.Time.After(s.Approved):
		if s.proofs.Waiting != nil {
			return fmt.Sprintf("the set of %s is proven, and waits until %s", terms.ChainId, s.proofs.Waiting.Proven.Time.Add(s.proofs.delay).Format(time.RFC3339))
		}
		return fmt.Sprintf("no set of %s has been proven since the plan was approved", terms.ChainId)
	case s.proofs.Refused != nil:
		return fmt.Sprintf("fewer than %d of the present validators of %s have opted in, or too little of its power, so its set of height %d still counts", terms.MinValidators, terms.ChainId, set.Height)
	case s.now.Sub(set.Time) > terms.MaxSilence:
		return fmt.Sprintf("the newest set of %s that counts is from %s: that chain has halted, or no courier proves it", terms.ChainId, set.Time.Format(time.RFC3339))
	case len(s.seats.Only(s.barred)) > 0:
		return "a validator that has signed twice keeps its seat, since the others have no live quorum"
	case shortage != "":
		return shortage
	case !s.InPower && s.moreMayCome():
		return "more of those who have opted in may yet be ready"
	case !s.InPower && s.awaitsStakes && s.now.Sub(s.PeakTime)-s.rules.Patience < terms.MaxHeaderAge():
		return fmt.Sprintf("a validator of %s has outgrown its proven stake, which a courier may yet prove again", terms.ChainId)
	}
	return ""
}

// shortage says how the seated fall short of the terms, or is empty.
func (s standing) shortage() string {
	switch terms, seated := s.Terms, s.candidates.Only(s.seats.Addresses()); {
	case int64(len(seated)) < terms.MinValidators:
		return fmt.Sprintf("%d validators of %s have opted in and are running, and the plan asks for %d", len(seated), terms.ChainId, terms.MinValidators)
	case handoff.Fraction{Numerator: seated.Total(), Denominator: s.proofs.Set.Total()}.Compare(handoff.Fraction(terms.MinOptedIn)) < 0:
		return fmt.Sprintf("less than %s of the power of %s has opted in and is running", handoff.Fraction(terms.MinOptedIn), terms.ChainId)
	}
	return ""
}

// moreMayCome is the gate's patience. The gate cannot show any itself, since it is offered only those who are ready.
func (s standing) moreMayCome() bool {
	atMargin := len(s.Expected) == 0 && s.candidates.Share(s.seats.Addresses()).Compare(s.rules.Margin) >= 0
	return !atMargin && s.rules.WaitsForArrivals(s.PeakTime, *s.EnoughSince, s.now)
}
