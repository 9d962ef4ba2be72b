package scenario

import (
	"cmp"
	"slices"
)

// A crew is the nodes that run one source's validators. These two are the same
// whenever their source is in power; each further list has a crew of its own, unless lists take turns.
const (
	// FoundingCrew runs the validators of the chain's own staking.
	FoundingCrew = iota
	// MainCrew runs the hub's or, on a route without the hub, the first list's.
	MainCrew
)

// UsesHub reports whether any set comes from the hub.
func (p Plan) UsesHub() bool { return slices.ContainsFunc(p.Route, Source.IsTheHubs) }

// Crews says which crew is in power at the start, and then after each handoff.
func (p Plan) Crews() []int {
	crews, firstList := []int{FoundingCrew}, MainCrew
	if p.UsesHub() {
		firstList++
	}
	lists, turns := 0, cmp.Or(p.Lists, len(p.Route))
	for _, source := range p.Route {
		switch source {
		case FromStaking:
			crews = append(crews, FoundingCrew)
		case FromHub, FromFollow:
			crews = append(crews, MainCrew)
		case FromList:
			crews, lists = append(crews, firstList+lists%turns), lists+1
		}
	}
	return crews
}
