package audit

import (
	"slices"

	"example.org/changeover/lab/audit/history"
	"example.org/changeover/lab/audit/record"
)

// consumerPort is the chain's end of every provider channel.
const consumerPort = "consumer"

// hubsAreLeft holds each provider channel to being open for as long as its validators sign, and no longer.
func (a *auditor) hubsAreLeft() {
	for _, leg := range a.Handoffs() {
		if leg.Channel == nil {
			continue // it is no hub's, or 5.3 says so
		}
		own := a.Main.Channels[leg.Channel.RemoteID]
		switch {
		case own == nil:
			a.missingf("the chain's end of %s", leg.Channel)
		case own.Closed != nil && own.Closed.Height <= leg.Until:
			a.failf("%s was closed at height %d, while the validators of consumer %s still signed", own, own.Closed.Height, leg.ConsumerID)
		case leg.Until < a.Main.Tip() && a.live(a.links[0]):
			for _, end := range []*history.Channel{own, leg.Channel} {
				if end.Closed == nil || end.Closed.Seen.After(a.links[0].DrainStart().Add(a.Drain())) {
					a.failf("%s was still open at the end of the drain, though consumer %s handed over at L = %d", end, leg.ConsumerID, leg.Until)
				}
			}
		}
	}
}

// closedOnLeaving reports whether the chain closed its end of a provider channel once it had no more
// use for it: after that hub's validators had handed over, or after a plan was cancelled.
func (a *auditor) closedOnLeaving(own *history.Channel) bool {
	if own == nil || own.Closed == nil {
		return false
	}
	for _, leg := range a.Handoffs() {
		if leg.Channel != nil && a.Main.Channels[leg.Channel.RemoteID] == own {
			return leg.Until < own.Closed.Height
		}
	}
	return slices.ContainsFunc(a.Faults, func(fault *history.Fault) bool {
		return (fault.Do == "cancel" || fault.Do == "replan") && fault.Span().From.Before(own.Closed.Seen)
	})
}

// hubsArePaid finds nothing of a hub's share left behind. That what was sent arrived is for 3.2 to say.
func (a *auditor) hubsArePaid() {
	last, served := a.LastSwitch(), false
	for _, leg := range a.Handoffs() {
		served = served || leg.Source == record.SourceHub && leg.Until < a.Main.Tip()
	}
	if !served || last.Source == record.SourceHub || !a.live(a.links[0]) {
		return
	}
	answer := a.finalState(a.Main, history.HubShareKey(a.Main.FeeDenom), "the hub's share of the fees")
	if answer != nil && answer.Response.Height > last.Handoff.Height && !amountIn(answer).IsZero() {
		a.failf("%s%s of the hub's share was never sent", amountIn(answer), a.Main.FeeDenom)
	}
}
