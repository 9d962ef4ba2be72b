package pool

import "time"

// turnLength is how much time a stranger is given each time that it comes to the front of a line.
const turnLength = 50 * time.Millisecond

// standing is a stranger's place in a line that all strangers share. Were each to have one transaction checked at its turn,
// those that send the slowest would have nearly all of the time. So each gets the same time, and one that overruns it sits turns out.
type standing struct {
	left    time.Duration // negative if it has overrun
	holding bool          // a token of the line
}

// await returns once the stranger holds a token, and has time left.
func (t *standing) await(line chan struct{}) {
	for !t.holding {
		line <- struct{}{}
		t.holding = true
		t.spend(line, -turnLength)
	}
}

// spend ends the turn if that was the last of its time.
func (t *standing) spend(line chan struct{}, took time.Duration) {
	if t.left -= took; t.left <= 0 {
		t.yield(line)
	}
}

// yield ends the turn, if it has begun. Time cannot be saved up.
func (t *standing) yield(line chan struct{}) {
	if t.holding {
		t.holding, t.left = false, min(t.left, 0)
		<-line
	}
}
