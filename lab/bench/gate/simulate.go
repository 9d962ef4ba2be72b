package main

import (
	"time"

	"example.org/changeover/handoff"
)

const (
	giveUpAfter = 900 // seconds
	// A heartbeat lands this many blocks after the height that it names.
	heartbeatDelay = 3
)

// outcome is one run's, in seconds.
type outcome struct {
	switched bool
	// after runs from the plan to L.
	after int
	// slowestWait is the longest gap between blocks that the swap led to.
	slowestWait int
}

// simulate has the old set make a block a second until the gate lets it go.
func simulate(p policy, c cast) outcome {
	rules := p.rules.WithDefaults()
	progress := handoff.Progress{Phase: handoff.Planned, PeakTime: moment(0).Time}
	heartbeats := handoff.Heartbeats{}
	for second := heartbeatDelay; second < giveUpAfter; second++ {
		now, named := moment(second), moment(second-heartbeatDelay)
		shown := handoff.Heartbeats{}
		for address, v := range c.validators {
			if last, sent := heartbeats[address]; v.claims(second-1) && (!sent || rules.HeartbeatDue(last, named, progress.ArmedHeight)) {
				heartbeats[address] = named
			}
			if last, sent := heartbeats[address]; sent && !rules.Expired(last, now) {
				if shown[address] = last; !p.rollCall {
					shown[address] = now
				}
			}
		}
		view := handoff.View{Now: now, Old: handoff.Set{{Power: 1}}, New: c.set, Heartbeats: shown}
		if progress = progress.Advance(rules, view); progress.Phase == handoff.Committed {
			return outcome{true, second + 1, slowestWait(c, second+1)}
		}
	}
	return outcome{}
}

// slowestWait plays one turn of every proposer at CometBFT's default timeouts.
// A crash that begins after L is left out: no gate could have seen it coming.
func slowestWait(c cast, handoffAt int) (slowest int) {
	for address, v := range c.validators {
		if v.downFrom > handoffAt {
			v.downFrom, v.downUntil = 0, 0
			c.validators[address] = v
		}
	}
	proposers, second := c.set.Proposers(2*len(c.set)), handoffAt
	for turn := range c.set {
		began := second
		for !c.set.HasQuorum(c.signing(second)) {
			second++
		}
		for round := 0; !c.validators[proposers[turn+round]].signs(second); round++ {
			second += 4 + round
		}
		second++
		slowest = max(slowest, second-began)
	}
	return slowest
}

func moment(second int) handoff.BlockInfo {
	return handoff.BlockInfo{Height: int64(second), Time: time.Unix(int64(second), 0)}
}
