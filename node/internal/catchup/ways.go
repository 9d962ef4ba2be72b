package catchup

import (
	"maps"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/wait"
)

// Distances are unsigned, and show which node is a validator's. So they pass only between peers whose operators have configured each other.
// Any other peer is an end: the node times the link to it, and can see no further. One of ours says only whether it is near.
//
// Strangers are ends only for a node to which configured peers offer no way to the validators, however slow. Such ways are told
// in the questions, so that they come as soon as blocks do, and not a slow round trip later.

const (
	// wayHeadStart has a way forgotten sooner than its distance, so that a node whose configured peers have gone turns to strangers in time.
	wayHeadStart = 2 * time.Second
	// longestRumour bounds [Ping.Far]. Nodes that have only heard from each other that they are far would otherwise stay so for good.
	longestRumour = 8
)

// ways is what a node knows of its ways to the validators. It does no I/O, and reads no clock.
type ways struct {
	distances distances
	// reach has the landmarks to which configured peers lead. Round trips count for nothing in it.
	reach distances
	ends  map[p2p.ID]end
	// ownEnd is when a configured end of the node's own was last heard from, however late.
	ownEnd time.Time

	// These are as of the last update.
	configured bool      // reach has a third of the power, or a configured end
	measured   time.Time // see [View.Measured]
	far        uint32
	behind     bool
	// The tables are encoded once for each update, so that a flood of questions costs no more work than one.
	toldDistances, toldReach []byte

	// echoed is the latest question that was answered promptly, by a configured peer and by a stranger.
	echoed, echoedByStranger time.Time
}

type end struct {
	nought     time.Time // as in distances
	far        uint32
	configured bool
}

func (w *ways) seat(set *cmttypes.ValidatorSet) {
	w.distances.seat(set)
	w.reach.seat(set)
}

// update is to be called in each round.
func (w *ways) update(v View) {
	self := landmarkOf(v.Self)
	w.distances.learn(self, 0, v.Now)
	w.distances.weigh(v.Now)
	w.reach.learn(self, wayHeadStart, v.Now)
	w.reach.weigh(v.Now)
	w.configured = w.reach.near(aThird, v.Now) || w.reach.near(aConfiguredEnd, v.Now)

	// Its own ends stay out of the table, so that each can take its word back.
	all := distances{nought: maps.Clone(w.distances.nought)}
	maps.DeleteFunc(w.ends, func(_ p2p.ID, e end) bool { return !isNear(e.nought, v.Now) })
	var rumour uint32
	for _, e := range w.ends {
		switch {
		case !e.configured && w.configured:
		case e.far > 0:
			rumour = max(rumour, min(e.far, longestRumour))
		case e.configured:
			all.learn(aConfiguredEnd, v.Now.Sub(e.nought)/fading, v.Now)
		default:
			all.learn(aStranger, v.Now.Sub(e.nought)/fading, v.Now)
		}
	}
	if w.configured {
		delete(all.nought, aStranger)
	}
	w.measured = wait.Later(all.nought[aThird], wait.Later(all.nought[aConfiguredEnd], all.nought[aStranger]))
	// If its only way is a peer's end, it cannot count the nodes in between, and may be what that end is waiting for.
	secondHand := w.configured && !w.reach.near(aThird, v.Now) && v.Now.Sub(w.ownEnd) > reportLife
	if w.far = rumour + 1; isNear(w.measured, v.Now) || rumour == longestRumour || secondHand {
		w.far = 0
	}
	if w.behind, w.toldDistances, w.toldReach = v.outdated(), nil, nil; !w.behind {
		w.toldDistances, w.toldReach = all.encode(v.Now.Add(round)), w.reach.encode(v.Now.Add(round))
	}
}

// complete adds to a view how far the validators are.
func (w *ways) complete(v View) View {
	v.Measured, v.Far, v.ThirdMeasured = w.measured, !isNear(w.measured, v.Now), w.distances.nought[aThird]
	if v.Echoed = w.echoed; !w.configured {
		v.Echoed = wait.Later(w.echoed, w.echoedByStranger)
	}
	return v
}

func (w *ways) question(asked int64, configured bool) *Ping {
	ping := &Ping{Asked: asked, Configured: configured, Far: w.far, Behind: w.behind}
	if configured {
		ping.Table = w.toldReach
	}
	return ping
}

func (w *ways) answer(asked int64, configured bool) *Ping {
	ping := &Ping{Asked: asked, Answer: true, Configured: configured, Far: w.far, Behind: w.behind}
	if configured {
		ping.Table = w.toldDistances
	}
	return ping
}

func (w *ways) hearQuestion(from p2p.ID, configured bool, ping *Ping, now time.Time) {
	if e, is := w.ends[from]; is {
		e.far = ping.Far
		w.ends[from] = e
	}
	switch {
	case ping.Behind:
		delete(w.ends, from)
	case configured && ping.Configured:
		w.reach.hear(ping.Table, 0, now)
	case configured:
		w.hearEnd(now)
	}
}

// hearEnd notes that a configured peer which tells no distances is there.
func (w *ways) hearEnd(now time.Time) {
	w.ownEnd = now
	w.reach.learn(aConfiguredEnd, wayHeadStart, now)
}

func (w *ways) hearAnswer(from p2p.ID, configured bool, ping *Ping, asked, now time.Time) {
	trip := now.Sub(asked)
	if trip < 0 || trip > BlockSlack {
		return
	}
	if configured {
		w.echoed = wait.Later(w.echoed, asked)
	} else {
		w.echoedByStranger = wait.Later(w.echoedByStranger, asked)
	}
	switch {
	case ping.Behind:
	case configured && ping.Configured:
		w.distances.hear(ping.Table, trip, now)
	default:
		if w.ends == nil {
			w.ends = map[p2p.ID]end{}
		}
		w.ends[from] = end{now.Add(-fading * trip), ping.Far, configured}
	}
}
