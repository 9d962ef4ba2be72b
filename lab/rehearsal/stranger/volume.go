package stranger

import (
	"context"
	"time"

	"example.org/changeover/lab/rehearsal/behaviour"
)

// A volume is how hard one stranger attacks.
type volume struct {
	stretch        float64 // of every pause
	echoes         bool    // it answers each message that sets an attack off, such as a vote
	inTurns        bool    // it floods a node only while [Node.flooded]
	spares         bool    // it opens no more connections than a usual limit on descriptors allows
	heavyAttackers int
	parkedPause    time.Duration // between batches of the forgeries that heartbeats are parked behind
	redialPause    time.Duration // of the connections that it holds
	briefPause     time.Duration // between brief connections
}

// volumeOf is by default what fits beside the nodes on a small machine: more than eight strangers
// are more identities and addresses, and no more volume. The full one is the stricter test.
func volumeOf(full bool, band behaviour.Band) volume {
	if full {
		return volume{stretch: 1, echoes: true, heavyAttackers: 2, parkedPause: 5 * time.Millisecond, redialPause: redialPause, briefPause: redialPause}
	}
	const atFullRate = 8
	return volume{
		stretch: max(1, float64(band.Size)/atFullRate), echoes: band.Rank < atFullRate, inTurns: true, spares: true, heavyAttackers: 1,
		parkedPause: 8 * time.Millisecond, redialPause: time.Second, briefPause: 700 * time.Millisecond,
	}
}

func (v volume) spaced(pause time.Duration) time.Duration {
	return time.Duration(v.stretch * float64(pause))
}

// repeat acts at once, and then after each pause, as far as the volume allows.
func (c *campaign) repeat(ctx context.Context, a *attack, on Node, pause time.Duration, act func()) {
	if !a.heavy {
		pause = c.volume.spaced(pause)
	}
	first := c.band.Rank == 0 // so that even a short attack tries each flood on every node
	every(ctx, pause, func() {
		if first || !a.flood || !c.volume.inTurns || on.flooded(time.Now()) {
			act()
		}
		first = false
	})
}
