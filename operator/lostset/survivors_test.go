package lostset

import (
	"fmt"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/x/changeover/types"
)

func TestSurvivorsAreNamedAsTheyNameThemselvesOrByEitherAddress(t *testing.T) {
	var signers []types.Signer
	var hex []string
	for _, name := range []string{"Elm & Sons", "Ash", "Birch", "Twin", "twin"} {
		key := ed25519.GenPrivKeyFromSecret([]byte(name)).PubKey()
		signers = append(signers, types.Signer{Name: name, Address: sdk.ConsAddress(key.Address()).String(), PubKey: types.PublicKey{Ed25519: key.Bytes()}})
		hex = append(hex, fmt.Sprint(key.Address()))
	}
	for _, wanted := range [][]string{{"Elm & Sons, ash"}, {"Ash", "Elm & Sons"}, {hex[0] + "\nAsh,"}, {signers[0].Address + " " + hex[1]}} {
		kept, err := survivors(signers, wanted)
		require.NoError(t, err)
		require.Len(t, kept, 2)
		require.Equal(t, []string{"Elm & Sons", "Ash"}, []string{kept[0].Name, kept[1].Name})
	}
	for wanted, said := range map[string]string{"Twin": "2 validators call themselves", "Oak & Sons": `"Oak & Sons" is not`, "Ash Oak": `"Oak" is not`} {
		_, err := survivors(signers, []string{wanted})
		require.ErrorContains(t, err, said)
	}
}
