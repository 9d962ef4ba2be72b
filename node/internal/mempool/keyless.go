package mempool

import (
	"slices"

	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/changeover/internal/compat/cosmos"
)

const authInfoField = 2

// mayNotOutliveAnUpgrade is true of a valid transaction that the next SDK cannot run: 0.54.3 panics on one that leaves out a public key.
// An upgrade can be approved while it waits, so only its block may give it code 0.
func mayNotOutliveAnUpgrade(tx []byte) bool {
	var auth txtypes.AuthInfo
	text, _ := protowire.ConsumeBytes(lastField(tx, authInfoField))
	return cosmos.Family == "sdk53" && auth.Unmarshal(text) == nil &&
		slices.ContainsFunc(auth.SignerInfos, func(signer *txtypes.SignerInfo) bool { return signer.PublicKey == nil })
}
