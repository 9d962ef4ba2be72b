// Package proofspecs judges the rules by which a light client checks proofs. Whoever makes the client chooses them.
package proofspecs

import (
	"fmt"
	"slices"

	commitmenttypes "github.com/cosmos/ibc-go/v10/modules/core/23-commitment/types"
	ics23 "github.com/cosmos/ics23/go"
)

// Check refuses any but the SDK's own. With looser ones, a true header can seem to prove what its state does not hold.
func Check(clientID string, specs []*ics23.ProofSpec) error {
	// SpecEquals overlooks the bounds on prefixes, which are what keeps a proof from being forged.
	if !slices.EqualFunc(specs, commitmenttypes.GetSDKSpecs(), func(a, b *ics23.ProofSpec) bool { return a.String() == b.String() }) {
		return fmt.Errorf("%s does not check proofs as the SDK's stores need, so whoever made it may be able to prove anything", clientID)
	}
	return nil
}
