package types

import (
	"cmp"
	"errors"
	"fmt"

	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
)

// Validate checks what can be checked without the other modules' state.
func (g GenesisState) Validate() error {
	if g.Version > ConsensusVersion {
		return fmt.Errorf("it is of version %d, and this release knows only %d: run a later one", g.Version, ConsensusVersion)
	}
	if err := History(g.Changeovers).Validate(); err != nil {
		return err
	}
	if err := errors.Join(g.Payroll.Validate(), validateRecords(g.Signers, g.MissedPages), g.SigningInfos.validate(),
		validateRotations(g.Rotations), validateProfiles(g.Profiles, g.Resignations)); err != nil {
		return fmt.Errorf("the signers' records: %w", err)
	}
	if g.EvidenceLimit.GetOwn() < 0 {
		return fmt.Errorf("a limit on evidence of %d bytes", g.EvidenceLimit.Own)
	}
	if g.Queued != nil {
		if err := g.Queued.Plan.Validate(); err != nil {
			return fmt.Errorf("the queued changeover: %w", err)
		}
	}
	if len(g.Changeovers) == 0 && len(g.ActiveSet.Validators) == 0 {
		return nil
	}
	if err := cmp.Or(SetOf(g.ActiveSet.Validators).Validate(), g.ActiveSet.Own().Validate()); err != nil {
		return ErrUnusableSet.Wrapf("active validators: %s", err)
	}
	if unseated := SetOf(g.ActiveSet.Unseated); len(unseated) > 0 {
		if err := cmp.Or(unseated.Validate(), g.ActiveSet.Own().Plus(unseated).Validate()); err != nil {
			return ErrUnusableSet.Wrapf("removed (unseated) validators: %s", err)
		}
	}
	return nil
}

// UnpackInterfaces resolves every plan's terms.
func (g GenesisState) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	if g.Queued != nil {
		if err := g.Queued.UnpackInterfaces(unpacker); err != nil {
			return err
		}
	}
	return History(g.Changeovers).UnpackInterfaces(unpacker)
}
