package types

import (
	"time"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"

	"example.org/changeover/handoff"
)

// NewPlan makes a plan for the source that the terms name.
func NewPlan(terms Terms, rules Rules) (Plan, error) {
	source, err := codectypes.NewAnyWithValue(terms)
	return Plan{Source: source, Rules: rules}, err
}

// Terms are the plan's terms for its source.
func (p Plan) Terms() (Terms, error) {
	if p.Source == nil {
		return nil, ErrInvalidPlan.Wrap("it names no source")
	}
	terms, ok := p.Source.GetCachedValue().(Terms)
	if !ok {
		return nil, ErrInvalidPlan.Wrapf("%s is not a source of validators", p.Source.TypeUrl)
	}
	return terms, nil
}

// Validate checks what can be checked without the chain's state.
func (p Plan) Validate() error {
	terms, err := p.Terms()
	if err != nil {
		return err
	}
	if err := terms.Validate(); err != nil {
		return ErrInvalidPlan.Wrapf("source: %s", err)
	}
	if _, changes := terms.(*ListChanges); changes && p.Size() != (&Plan{Source: p.Source}).Size() {
		return ErrInvalidPlan.Wrap("changes to a list keep the rest of its plan: set nothing else, or give the whole list")
	}
	if err := p.Rules.Handoff().Validate(); err != nil {
		return ErrInvalidPlan.Wrap(err.Error())
	}
	if err := p.HandoffBonus.Validate(); err != nil {
		return ErrInvalidPlan.Wrapf("handoff bonus: %s", err)
	}
	return p.validateVotes(terms)
}

// ValidateBasic lets governance refuse a malformed plan when it is proposed,
// and not only after the vote.
func (m *MsgPlan) ValidateBasic() error { return m.Plan.Validate() }

// Handoff gives the rules in force, with defaults filled in.
func (r Rules) Handoff() handoff.Rules {
	var overlap time.Duration
	if r.Overlap != nil {
		overlap = *r.Overlap
	}
	return handoff.Rules{
		Margin:             handoff.Fraction(r.Margin),
		Patience:           r.Patience,
		ArmingBlocks:       r.ArmingBlocks,
		HeartbeatLife:      r.HeartbeatLife,
		MaxAbsentProposers: r.MaxAbsentProposers,
		ShedAfter:          r.ShedAfter,
		ShedCap:            handoff.Fraction(r.ShedCap),
		MaxHold:            r.MaxHold,
		Grace:              r.Grace,
		Overlap:            overlap,
		OverlapPay:         handoff.Fraction{Numerator: r.OverlapPay.GetNumerator(), Denominator: r.OverlapPay.GetDenominator()},
	}.WithDefaults()
}

// WithDefaults spells the defaults out, so that a stored plan says what holds.
func (r Rules) WithDefaults() Rules {
	full := r.Handoff()
	spelt := Rules{
		Margin:             Fraction(full.Margin),
		Patience:           full.Patience,
		ArmingBlocks:       full.ArmingBlocks,
		HeartbeatLife:      full.HeartbeatLife,
		MaxAbsentProposers: full.MaxAbsentProposers,
		ShedAfter:          full.ShedAfter,
		ShedCap:            Fraction(full.ShedCap),
		MaxHold:            full.MaxHold,
		Grace:              full.Grace,
	}
	if full.Overlap != 0 {
		spelt.Overlap, spelt.OverlapPay = r.Overlap, new(Fraction(full.OverlapPay))
	}
	return spelt
}

// UnpackInterfaces resolves the plan's terms.
func (p Plan) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	var terms Terms
	return unpacker.UnpackAny(p.Source, &terms)
}

// UnpackInterfaces resolves the plan's terms.
func (m *MsgPlan) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	return m.Plan.UnpackInterfaces(unpacker)
}
