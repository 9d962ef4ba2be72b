package types

import (
	"errors"
	"fmt"
	"slices"

	"example.org/changeover/handoff/following"
	changeover "example.org/changeover/x/changeover/types"
)

// Validate refuses a state on which a block could fail.
func (g GenesisState) Validate() error {
	tags := map[string]bool{}
	for _, listing := range g.Listings {
		tags[listing.Tag()] = true
	}
	for _, proofs := range g.Proofs {
		if err := proofs.validate(tags); err != nil {
			return fmt.Errorf("the proofs of %s: %w", proofs.Provider.ChainId, err)
		}
	}
	for i, seating := range g.Seatings {
		if i > 1 || i == 1 && seating.InPower == g.Seatings[0].InPower {
			return errors.New("only one seating may be active, and one planned")
		}
		if err := g.validateSeating(seating); err != nil {
			return fmt.Errorf("seating %d: %w", i+1, err)
		}
	}
	for _, binding := range g.Bindings {
		if _, err := OperatorBytes(binding.Operator); err != nil {
			return fmt.Errorf("the binding of %X: %w", binding.Address, err)
		}
	}
	return nil
}

func (p GenesisState_Proofs) validate(tags map[string]bool) error {
	for _, set := range []*ProvenSet{p.Provider.Set, p.Provider.Waiting, p.Provider.Refused} {
		if set == nil {
			continue
		}
		if err := checkMembers(set.Members); err != nil {
			return fmt.Errorf("the set of height %d: %w", set.Height, err)
		}
	}
	for i, entry := range slices.Concat(p.Entries, p.Waiting) {
		if optsOut := i >= len(p.Entries) && entry.Tag == ""; !optsOut && !tags[entry.Tag] {
			return fmt.Errorf("no listing has the tag %q of %s", entry.Tag, entry.Operator)
		}
	}
	return nil
}

func (g GenesisState) validateSeating(s Seating) error {
	if err := s.Terms.Validate(); err != nil {
		return err
	}
	if err := changeover.SetOf(s.Candidates).Validate(); err != nil && len(s.Candidates) > 0 {
		return fmt.Errorf("its candidates: %w", err)
	}
	switch seats := changeover.SetOf(s.Seats); {
	case s.Terms.String() != new(s.Terms.WithDefaults()).String():
		return errors.New("its terms must have their defaults spelt out")
	case !slices.ContainsFunc(g.Proofs, func(p GenesisState_Proofs) bool {
		return p.Provider.ClientId == s.Terms.ClientId && p.Provider.ChainId == s.Terms.ChainId
	}):
		return fmt.Errorf("there are no proofs of %s by %s", s.Terms.ChainId, s.Terms.ClientId)
	case s.InPower && g.Pace == nil:
		return errors.New("it is the active set, and the genesis file has no pace")
	case s.InPower && (seats.Validate() != nil || seats.Total() != following.WholePower):
		return fmt.Errorf("its seats must be a validator set whose voting powers add up to %d", following.WholePower)
	}
	return nil
}
