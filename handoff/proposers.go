package handoff

// LongestAbsence is the longest run of proposers who are not present, in
// the first turns after a swap to this set: as many turns as it has members.
//
// CometBFT gives all newcomers one priority, so their order follows from the
// powers alone. Members carried over from the old set keep a higher priority
// and propose sooner than is reckoned here.
func (s Set) LongestAbsence(present AddressSet) int64 {
	var run, longest int64
	for _, proposer := range s.Proposers(len(s)) {
		if present[proposer] {
			run = 0
			continue
		}
		run++
		longest = max(longest, run)
	}
	return longest
}

// Proposers lists who has the first turns after a swap to this set.
func (s Set) Proposers(turns int) []Address {
	total := s.Total()
	priority := make([]int64, len(s))
	proposers := make([]Address, turns)
	for turn := range proposers {
		next := 0
		for i, m := range s {
			priority[i] += m.Power
			if priority[i] > priority[next] { // a tie goes to the lower address
				next = i
			}
		}
		priority[next] -= total
		proposers[turn] = s[next].Address
	}
	return proposers
}
