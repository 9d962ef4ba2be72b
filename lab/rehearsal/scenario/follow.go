package scenario

import (
	"fmt"
	"slices"
	"time"
)

// Follow is the terms of each plan to follow the hub. Its timers are seconds, where a real plan's are hours.
type Follow struct {
	MinOptedIn, PowerCap, DailyTurnover Fraction
	Delay, Step, MaxSilence             time.Duration
}

// readFollow defaults to a cap that the largest of the demo's validators is above.
func readFollow(t *table, hub Hub) Follow {
	powerCap := Fraction{3, 10}
	if hub.Validators < 4 {
		powerCap = Fraction{1, uint64(max(1, hub.Validators))}
	}
	return Follow{
		MinOptedIn:    get(t, "min_opted_in", Fraction{2, 3}, text(parseShare)),
		PowerCap:      get(t, "power_cap", powerCap, text(parseShare)),
		DailyTurnover: get(t, "daily_turnover", Fraction{1, 3}, text(parseShare)),
		Delay:         get(t, "delay", 5*time.Second, positiveDuration),
		Step:          get(t, "step", 5*time.Second, positiveDuration),
		MaxSilence:    get(t, "max_silence", 2*time.Minute, positiveDuration),
	}
}

// Fewest is how many seats it takes for none to be above the cap.
func (f Follow) Fewest() int { return int((f.PowerCap.Denominator-1)/f.PowerCap.Numerator + 1) }

func parseShare(s string) (Fraction, error) {
	if share, ok := parseFraction(s); ok && share.Numerator > 0 {
		return share, nil
	}
	return Fraction{}, fmt.Errorf(`want a fraction such as "1/5", above 0 and at most 1, got %q`, s)
}

// HubApp is what the hub's nodes run.
type HubApp int

// The hub's applications.
const (
	ICSProvider HubApp = iota
	StockChain         // a linked chain's, with no Interchain Security
	Adopter            // Larkspur's, so that it can change hands itself
)

// HubApp is the plainest that the scenario allows a followed hub.
func (s Scenario) HubApp() HubApp {
	switch {
	case !slices.Contains(s.Plan.Route, FromFollow) || slices.Contains(s.Plan.Route, FromHub):
		return ICSProvider
	case s.Uses(HandOver):
		return Adopter
	}
	return StockChain
}

func (s Scenario) checkFollow(refuse func(wrong bool, format string, args ...any)) {
	route, terms := s.Plan.Route, s.Follow
	follows := slices.Contains(route, FromFollow)
	refuse(follows && terms.Fewest() > s.Hub.Validators, "follow.power_cap: %s needs %d validators, and the hub has %d", terms.PowerCap, terms.Fewest(), s.Hub.Validators)
	refuse(3*terms.DailyTurnover.Numerator > terms.DailyTurnover.Denominator, `follow.daily_turnover: want at most "1/3", got %q`, terms.DailyTurnover)
	refuse(terms.MaxSilence/3 < terms.Delay, "follow.max_silence: want at least three times the delay of %s, got %s", terms.Delay, terms.MaxSilence)
	for i, f := range s.Faults {
		if !slices.Contains(FollowVerbs, f.Do) || f.Leg >= len(route) {
			continue
		}
		refuse(route[f.Leg] != FromFollow, `faults[%d].do: %s is for a handoff to "follow"`, i+1, f.Do)
		refuse(f.Do != OptOut && slices.Contains(route, FromHub), `faults[%d].do: %s needs a route without "hub"`, i+1, f.Do)
		refuse(f.Do == ForkHub && (f.At.Event != Handoff || slices.Contains(route[f.Leg+1:], FromFollow)),
			`faults[%d].at: nothing can be proven after a fork, so it must wait for the last handoff to "follow"`, i+1)
	}
}
