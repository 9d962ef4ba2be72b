package types

import (
	"fmt"
	"strings"

	"github.com/cometbft/cometbft/crypto"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// Consent is what the old key attests.
func (m *MsgRotateKey) Consent() []byte {
	return fmt.Appendf(nil, "changeover rotation\nchain %s\nto %X\npayee %s\n", m.Listing.ChainId, MemberOf(m.Listing.PubKey, 0).Address, m.Payee)
}

// ConsentedBy reports whether this is the old key.
func (m *MsgRotateKey) ConsentedBy(key crypto.PubKey) bool {
	return Attestation{Signature: m.Signature, Grant: m.Grant}.Verify(m.Listing.ChainId, key, m.Consent()) == nil
}

// ValidateBasic checks no signature, since it runs before any fee is paid.
func (m *MsgRotateKey) ValidateBasic() error {
	if _, err := sdk.AccAddressFromBech32(m.Payee); err != nil {
		return ErrRotation.Wrapf("the payee: %s", err)
	}
	if !strings.EqualFold(m.Payee, m.Listing.Payee) {
		return ErrRotation.Wrapf("the new key's listing names the payee %q, and not %s", m.Listing.Payee, m.Payee)
	}
	if m.Listing.ProviderChainId != "" || m.Listing.Operator != "" {
		return ErrRotation.Wrap("the new key's listing is for a chain that follows another, and not for a list")
	}
	return nil
}

// Old is the address of the key that is replaced.
func (r KeyRotation) Old() handoff.Address { return AddressOf(r.OldAddress) }

// New is the address of the key that replaces it.
func (r KeyRotation) New() handoff.Address { return MemberOf(r.NewKey, 0).Address }

// validateRotations sees that they form lines, which neither fork, join nor loop.
func validateRotations(rotations []KeyRotation) error {
	next, taken := map[handoff.Address]handoff.Address{}, handoff.AddressSet{}
	for _, r := range rotations {
		_, twice := next[r.Old()]
		if _, err := r.NewKey.Parse(); err != nil || len(r.OldAddress) != len(handoff.Address{}) || twice || taken[r.New()] {
			return fmt.Errorf("the rotation of %X has a key that is malformed, or is in another", r.OldAddress)
		}
		for key, rotated := r.New(), true; rotated; key, rotated = next[key] {
			if key == r.Old() {
				return fmt.Errorf("the rotations of %X lead back to it", r.OldAddress)
			}
		}
		next[r.Old()], taken[r.New()] = r.New(), true
	}
	return nil
}
