package tip

import (
	"slices"

	"example.org/changeover/handoff"
	"example.org/changeover/x/changeover/types"
)

// slowSet is the size from which a set's blocks are so far apart that the two after the swap leave its successors time to catch up with all gossip.
const slowSet = 48

// IsBystander reports whether the next two blocks have no need of a validator: it is a minor one in a large set, or the chain waits for it.
// Those may be most of the network, and each message costs far more than what is in it. So they gossip at leisure.
func IsBystander(status types.QueryValidatorStatusResponse, self handoff.Address, minor bool) bool {
	if status.Overlapping {
		return false
	}
	if !status.Awaited {
		return minor
	}
	isSelf := func(v types.Validator) bool { return types.MemberOf(v.PubKey, v.Power).Address == self }
	return !slices.ContainsFunc(status.Active, isSelf) && (len(status.Active) >= slowSet || !slices.ContainsFunc(status.Armed, isSelf))
}

// StandBy is told after each block whether the node [IsBystander].
func (t *Tip) StandBy(is bool) { t.bystander.Store(is) }

// StandsBy is what [Tip.StandBy] was last told.
func (t *Tip) StandsBy() bool { return t.bystander.Load() }
