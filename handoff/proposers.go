package handoff

// headStart is the most by which CometBFT lets one validator's priority exceed another's, in totals of the set's power.
// Each turn costs a proposer one such total.
const headStart = 2

// goneAhead lists the absent validators that may propose before all others after the swap.
//
// CometBFT puts newcomers far behind those who stay, however small, and the gate does not go by the true priorities.
// So those who stay and are dead are taken to be as far ahead as can be. Once shed, they come back as newcomers.
// If those who stay and sign are a quorum, there is no such danger: the turns go on much as they did.
func (v View) goneAhead(present, dead AddressSet) AddressSet {
	staying := v.New.Only(v.Old.Addresses())
	gone := staying.Only(dead).Without(present).Addresses()
	if v.New.HasQuorum(staying.Without(gone).Addresses()) {
		return nil
	}
	return gone
}

// firstTurns is enough of the turns after a swap for each member to have had one, if all have one
// power, and for a run of absences that goes on into their second turns to be seen to be too long.
func (s Set) firstTurns(rules Rules, ahead AddressSet) []Address {
	return s.proposers(len(s)+headStart*len(s.Only(ahead))+int(min(rules.MaxAbsentProposers, int64(len(s)))), ahead)
}

// Proposers lists who has the first turns after a swap to this set. CometBFT gives
// all newcomers one priority, so their order follows from the powers alone.
func (s Set) Proposers(turns int) []Address { return s.proposers(turns, nil) }

func (s Set) proposers(turns int, ahead AddressSet) []Address {
	total := s.Total()
	priority := make([]int64, len(s))
	for i, m := range s {
		if ahead[m.Address] {
			priority[i] = headStart * total
		}
	}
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
