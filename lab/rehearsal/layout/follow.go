package layout

import (
	"slices"
	"time"

	"example.org/changeover/internal/module/listing"
	"example.org/changeover/lab/rehearsal/scenario"
	"example.org/changeover/x/changeover/types"
)

// addHub gives a hub that will change hands an heir: a last node, with no stake.
func (l *Layout) addHub(s scenario.Scenario) {
	powers := hubPowers(s)
	if s.HubApp() == scenario.Adopter {
		powers = append(slices.Clone(powers), 0)
	}
	l.Hub = l.addStockChain(HubID, HubDenom, HubNode, "hub", powers)
	for _, node := range l.Hub.Nodes {
		node.StockStore = s.HubApp() == scenario.Adopter // so that it needs no port for a swarm
	}
}

// Seat is the node of the chain that a validator of the hub runs. The route must use the hub.
func (l *Layout) Seat(validator *Process) *Process {
	return l.Process(name("new", validator.Index))
}

// Listing is that with which a validator of the hub opts in. Every host makes the same.
func (l *Layout) Listing(validator *Process) (*listing.Listing, error) {
	seat := l.Seat(validator)
	entry := &listing.Listing{
		Chain: l.Chain.ID, Name: seat.Name, Payee: l.Chain.Spell(Address(seat.AccountKey())),
		Provider: l.Hub.ID, Operator: l.Hub.OperatorAddress(validator),
	}
	return entry, entry.Sign(listing.LocalKey{PrivKey: seat.ConsensusKey()}, 1, types.ListingEpoch.Add(time.Hour))
}
