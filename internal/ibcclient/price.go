package ibcclient

import (
	"fmt"
	"regexp"
	"strings"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

var (
	// Each chain has its own rule for denominations, so this is wider than the SDK's, which wants three characters.
	gasPrice = regexp.MustCompile(`^(\d*\.?\d+)\s*([a-zA-Z][a-zA-Z0-9/:._-]{0,127})$`)
	exponent = regexp.MustCompile(`^[eE]-?\d`)
)

// ParseGasPrice reads a price on any chain. The result is not for the SDK's constructors, which may panic on its denomination.
func ParseGasPrice(text string) (sdk.DecCoin, error) {
	if parts := gasPrice.FindStringSubmatch(strings.TrimSpace(text)); parts != nil {
		if exponent.MatchString(parts[2]) && !strings.Contains(text, " "+parts[2]) {
			return sdk.DecCoin{}, fmt.Errorf("%q has an exponent: write the number in full, or a space before a denomination that begins so", text)
		}
		if amount, err := sdkmath.LegacyNewDecFromStr("0" + parts[1]); err == nil {
			return sdk.DecCoin{Denom: parts[2], Amount: amount}, nil
		}
	}
	return sdk.DecCoin{}, fmt.Errorf("%q is not a price such as 0.025uatom", text)
}

// PriceOf is the fee for so much gas.
func PriceOf(gas uint64, price sdk.DecCoin) sdk.Coin {
	return sdk.Coin{Denom: price.Denom, Amount: price.Amount.MulInt64(int64(gas)).Ceil().TruncateInt()}
}
