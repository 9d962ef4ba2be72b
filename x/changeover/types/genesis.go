package types

import codectypes "github.com/cosmos/cosmos-sdk/codec/types"

// Validate checks what can be checked without the other modules' state.
func (g GenesisState) Validate() error {
	if err := History(g.Changeovers).Validate(); err != nil {
		return err
	}
	if len(g.Changeovers) == 0 && len(g.ActiveSet.Validators) == 0 {
		return nil
	}
	if err := SetOf(g.ActiveSet.Validators).Validate(); err != nil {
		return ErrUnusableSet.Wrapf("active validators: %s", err)
	}
	return nil
}

// UnpackInterfaces resolves every plan's terms.
func (g GenesisState) UnpackInterfaces(unpacker codectypes.AnyUnpacker) error {
	return History(g.Changeovers).UnpackInterfaces(unpacker)
}
