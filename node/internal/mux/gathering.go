package mux

import (
	"time"

	"example.org/changeover/internal/cores"
)

const (
	// smallSet makes too few messages for any slack to save much.
	smallSet = 16
	// Slack grows with each further validator, and is whole once threads wait twice as long as they run.
	slackPerValidator, mostSlack = 2 * time.Millisecond, 150 * time.Millisecond
	leastWaiting, mostWaiting    = 0.5, 2
)

// Gathering is how long a node gathers what each of so many validators sends, before it passes that on. It is next to nothing in a small set.
func Gathering(validators int) time.Duration {
	return min(time.Duration(validators)*100*time.Microsecond, 20*time.Millisecond) + Slack(validators)/8
}

// Slack is how much longer a node of a large set gathers its gossip while it is short of cores. Messages that
// come by the clock would otherwise take what the block needs, and the later that is, the more of them it has to pay for.
func Slack(validators int) time.Duration {
	if validators <= smallSet {
		return 0
	}
	return slack(validators, cores.Waiting())
}

func slack(validators int, waiting float64) time.Duration {
	share := min(max(0, (waiting-leastWaiting)/(mostWaiting-leastWaiting)), 1)
	return time.Duration(share * float64(min(time.Duration(validators-smallSet)*slackPerValidator, mostSlack)))
}
