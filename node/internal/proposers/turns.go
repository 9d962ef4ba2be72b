package proposers

import (
	"bytes"

	cmt "github.com/cometbft/cometbft/types"
)

// TurnsUntil counts the turns before a validator's own, if that is among the next so many. The set's present proposer has the first.
func TurnsUntil(validator cmt.Address, set *cmt.ValidatorSet, among int) (turns int, soon bool) {
	if !set.HasAddress(validator) {
		return 0, false
	}
	set = set.Copy()
	for turns := range among {
		if bytes.Equal(set.GetProposer().Address, validator) {
			return turns, true
		}
		set.IncrementProposerPriority(1)
	}
	return 0, false
}
