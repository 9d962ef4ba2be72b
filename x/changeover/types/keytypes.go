package types

import (
	"fmt"

	cmttypes "github.com/cometbft/cometbft/types"
)

// CheckKeyType refuses the types of consensus key that later releases of CometBFT add. A light client that does not know
// one cannot even read a set that has it, so a single validator could cut the chain off from those that are linked to it.
func CheckKeyType(names ...string) error {
	for _, name := range names {
		if name != cmttypes.ABCIPubKeyTypeEd25519 && name != cmttypes.ABCIPubKeyTypeSecp256k1 {
			return fmt.Errorf("not every IBC counterparty can verify a key of type %q, so x/changeover accepts only ed25519 and secp256k1", name)
		}
	}
	return nil
}
