package types

import (
	"maps"
	"slices"

	"example.org/changeover/handoff"
	"example.org/changeover/handoff/following"
	changeover "example.org/changeover/x/changeover/types"
)

// Seats reads what is stored, for the rules.
func (p Pace) Seats(set handoff.Set) following.Seats {
	missed := make(map[handoff.Address]int64, len(p.Missed))
	for _, m := range p.Missed {
		missed[changeover.AddressOf(m.Address)] = m.Commits
	}
	return following.Seats{Set: set, Stepped: p.Stepped, Judged: handoff.BlockInfo(p.Judged), Missed: missed, Suspended: changeover.AbsenteesOf(p.Suspended)}
}

// PaceOf writes what seats remember, for storing.
func PaceOf(seats following.Seats) Pace {
	pace := Pace{Stepped: seats.Stepped, Judged: changeover.BlockInfo(seats.Judged), Suspended: changeover.StoredAbsentees(seats.Suspended)}
	for _, address := range slices.SortedFunc(maps.Keys(seats.Missed), handoff.Address.Compare) {
		pace.Missed = append(pace.Missed, Pace_Missed{Address: address[:], Commits: seats.Missed[address]})
	}
	return pace
}
