package pool

import (
	"sync"
	"time"
)

// crowdOfLate is how many transactions in a second show that a node is overloaded. To feign that costs as many fees.
const crowdOfLate = 100

// lag is how long clients' transactions have lately waited to get in, whether for room, for a check, or for each other.
type lag struct {
	mu       sync.Mutex
	lastLate time.Time
	// veryLate counts those of one second, and of the two before it.
	veryLate [3]int
	second   int64
}

// note is told of each that gets in: how long its request has waited, and how long ago it was first sent.
// Age alone shows no overload. Clients that are slow to come back would otherwise keep one going for ever.
func (l *lag) note(waited, age time.Duration) {
	const late = gapWait / 2
	if age < late {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lastLate = time.Now()
	if l.turn(); waited >= late && age > longestQueue/2 {
		l.veryLate[0]++
	}
}

func (l *lag) turn() {
	now := time.Now().Unix()
	for range min(now-l.second, int64(len(l.veryLate))) {
		l.veryLate = [3]int{0, l.veryLate[0], l.veryLate[1]}
	}
	l.second = now
}

// isWorkingOff reports whether there is a queue, and it is moving.
func (l *lag) isWorkingOff() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Since(l.lastLate) < longestQueue/2
}

// isOverloaded reports whether the front of the queue has been waiting for half of [longestQueue], second after second.
// At twice the load that the node can carry, its end then has all of that to wait.
func (l *lag) isOverloaded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.turn()
	return min(l.veryLate[1], l.veryLate[2]) >= crowdOfLate
}
