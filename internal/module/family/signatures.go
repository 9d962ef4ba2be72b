package family

import (
	"slices"

	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
)

// deepestMultisig is more than any key can be, since the SDK unpacks only ten within each other.
const deepestMultisig = 16

// CheckNesting refuses a transaction whose signatures are not safe to read. The SDK copies a multisig's at each
// level, and its decoder allows 5,000 levels. An ante handler may well refuse such a transaction before it has read them.
func CheckNesting(tx any) error {
	whole, isStock := tx.(interface{ GetProtoTx() *txtypes.Tx })
	if !isStock {
		return nil
	}
	for _, signer := range whole.GetProtoTx().GetAuthInfo().GetSignerInfos() {
		if isDeeper(signer.ModeInfo, deepestMultisig) {
			return sdkerrors.ErrTxDecode.Wrapf("a signature has more than %d multisigs within each other", deepestMultisig)
		}
	}
	return nil
}

func isDeeper(mode *txtypes.ModeInfo, levels int) bool {
	return levels < 0 || slices.ContainsFunc(mode.GetMulti().GetModeInfos(), func(inner *txtypes.ModeInfo) bool { return isDeeper(inner, levels-1) })
}

// SignaturesOf is GetSignaturesV2 for a transaction that no ante handler has accepted.
func SignaturesOf(tx authsigning.SigVerifiableTx) ([]signing.SignatureV2, error) {
	if err := CheckNesting(tx); err != nil {
		return nil, err
	}
	return tx.GetSignaturesV2()
}
