package consensus

import "time"

// Pace says how long consensus waits.
type Pace struct {
	// Propose and Commit are timeout_propose and timeout_commit.
	Propose, Commit time.Duration
	// Demand is how much waits for a block: from 0 for nothing, to 1 for enough that waiting for more would save little.
	Demand func() float64
}

// pause shortens what is left of the wait after a commit, as demand grows. since is the time from the last proposal.
//
// A little is always left, in which the proposer takes in the precommits that came while it executed: validators are jailed for
// those that blocks leave out. And blocks never come more than twice as often as the operator chose, since rewards are minted by the block.
func (p Pace) pause(left, since time.Duration) time.Duration {
	const forLateVotes = 16
	demand := min(1, p.Demand())
	shortened := time.Duration(float64(left) * (1 - demand))
	least := max(time.Duration(demand*float64(p.Commit/forLateVotes)), p.Commit/2-since)
	return max(shortened, min(least, max(left, p.Commit/forLateVotes)))
}
