package load

import (
	"fmt"

	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// sendersPerLink is how many wallets send transfers from each linked chain.
const sendersPerLink = 8

// Wallets returns the accounts that the load uses for one link (counted from 0), beyond the
// population. Genesis must fund them both on that linked chain and on the chain that changes hands.
func Wallets(seed uint64, link int) []sdk.AccAddress {
	keys := []*secp256k1.PrivKey{Owner(seed, link), proberKey(seed, link)}
	for i := range uint64(sendersPerLink) {
		keys = append(keys, senderKey(seed, link, i))
	}
	addresses := make([]sdk.AccAddress, len(keys))
	for i, key := range keys {
		addresses[i] = sdk.AccAddress(key.PubKey().Address())
	}
	return addresses
}

// Owner returns the key that must have registered a link's interchain accounts, on either side.
func Owner(seed uint64, link int) *secp256k1.PrivKey { return linkKey(seed, link, "owner") }

// proberKey sends a link's probes, so that they never queue behind a busy account.
func proberKey(seed uint64, link int) *secp256k1.PrivKey { return linkKey(seed, link, "prober") }

func senderKey(seed uint64, link int, i uint64) *secp256k1.PrivKey {
	return linkKey(seed, link, fmt.Sprintf("sender/%d", i))
}

func linkKey(seed uint64, link int, role string) *secp256k1.PrivKey {
	return secp256k1.GenPrivKeyFromSecret(fmt.Appendf(nil, "load/%d/link/%d/%s", seed, link, role))
}
