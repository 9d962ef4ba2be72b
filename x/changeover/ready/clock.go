package ready

import (
	"fmt"
	"time"
)

// CheckClock takes how far a node's clock is ahead of the last commit's time.
//
// It keeps the clocks of all ready validators within the tolerance of each other, by holding each near the chain's time. A block is dated by
// the last one's precommits, and nobody prevotes for it while that is further ahead. Those precommits are final, so no clock that is mended later helps.
// A fast clock gets the larger share, since a block that was slow to come, or to execute, looks the same.
//
// One that is returning opens no gate, and would never have lost its seat on an unmodified chain. It is enough that its own votes count.
func CheckClock(ahead, tolerance time.Duration, returning bool) error {
	fast, slow := tolerance/2, tolerance/4
	if returning {
		fast, slow = tolerance*3/4, tolerance*3/4
	}
	if ahead > fast || -ahead > slow {
		return fmt.Errorf("this machine's clock is %s from the time of the last commit, so its votes might not count: check the clock", ahead.Round(time.Second))
	}
	return nil
}
