package types

import (
	"fmt"
	"slices"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// Pending reports whether there is a plan whose swap is still to come.
func (p Phase) Pending() bool { return handoff.Phase(p).Pending() }

// Swapped reports whether the swap has been returned, so that L is certain.
func (p Phase) Swapped() bool { return handoff.Phase(p).Swapped() }

// Rules are the rules of the changeover's plan.
func (c Changeover) Rules() handoff.Rules { return c.Plan.Rules.Handoff() }

// HandedOverBefore reports whether the changeover's handoff block is certain, and lower than a height.
func (c Changeover) HandedOverBefore(height int64) bool {
	return c.Phase.Swapped() && c.HandoffHeight < height
}

// Progress is the part of a changeover that package handoff advances.
func (c Changeover) Progress() handoff.Progress {
	return handoff.Progress{
		Phase:               handoff.Phase(c.Phase),
		Handoff:             c.HandoffHeight,
		ArmedHeight:         c.ArmedHeight,
		MissedConfirmations: c.MissedConfirmations,
		Peak:                AddressSetOf(c.PeakReady),
		PeakTime:            c.PeakTime,
		QuorumTime:          c.QuorumTime,
		SwitchTime:          c.SwitchTime,
		Seating:             handoff.Seating{PassedOver: AddressSetOf(c.PassedOver)},
	}
}

// WithProgress is the inverse of [Changeover.Progress].
func (c Changeover) WithProgress(p handoff.Progress) Changeover {
	c.Phase = Phase(p.Phase)
	c.HandoffHeight = p.Handoff
	c.ArmedHeight = p.ArmedHeight
	c.MissedConfirmations = p.MissedConfirmations
	c.PeakReady = AddressesOf(p.Peak)
	c.PeakTime = p.PeakTime
	c.QuorumTime = p.QuorumTime
	c.SwitchTime = p.SwitchTime
	c.PassedOver = AddressesOf(p.PassedOver)
	return c
}

// UnpackInterfaces resolves the plan's terms.
func (c Changeover) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	return c.Plan.UnpackInterfaces(unpacker)
}

// History is every changeover, or all from some one on, oldest first.
type History []Changeover

// Latest is the newest changeover. Its phase is idle if there has been none.
func (h History) Latest() Changeover {
	if len(h) == 0 {
		return Changeover{}
	}
	return h[len(h)-1]
}

// InPowerAt finds the changeover whose new set signs the given height. It
// reports false for the time before the first handoff.
func (h History) InPowerAt(height int64) (Changeover, bool) {
	for _, c := range slices.Backward(h) {
		if c.HandedOverBefore(height) {
			return c, true
		}
	}
	return Changeover{}, false
}

// StakedAt reports whether the chain's own staking supplies the set that signs a height. incumbent is as in [IncumbentTerms].
func (h History) StakedAt(height int64, incumbent string) bool {
	if changeover, changedHands := h.InPowerAt(height); changedHands {
		return changeover.Plan.Source.GetTypeUrl() == sdk.MsgTypeURL(&StakingTerms{})
	}
	return incumbent == ""
}

// Validate checks a history that comes from a genesis file.
func (h History) Validate() error {
	for i, c := range h {
		_, known := Phase_name[int32(c.Phase)]
		switch {
		case c.Id != uint64(i)+1:
			return fmt.Errorf("changeover %d has id %d", i+1, c.Id)
		case !known || c.Phase == PhaseIdle:
			return fmt.Errorf("changeover %d is in phase %s", c.Id, c.Phase)
		case i < len(h)-1 && (c.Phase.Pending() || c.Phase == PhaseCommitted):
			return fmt.Errorf("changeover %d is still under way, but is not the latest", c.Id)
		}
		if err := c.Plan.Validate(); err != nil {
			return fmt.Errorf("changeover %d: %w", c.Id, err)
		}
	}
	return nil
}

// UnpackInterfaces resolves every plan's terms.
func (h History) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	for _, c := range h {
		if err := c.UnpackInterfaces(unpacker); err != nil {
			return err
		}
	}
	return nil
}
