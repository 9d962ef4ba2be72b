package ibcclient

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	sdkmath "cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"
)

// AnyDenom matches a denomination. Each chain has its own rule for those, so this is wider than the SDK's, which wants three characters.
const AnyDenom = `[a-zA-Z][a-zA-Z0-9/:._-]{0,127}`

var (
	gasPrice = regexp.MustCompile(`^(\d*\.?\d+)\s*(` + AnyDenom + `)$`)
	exponent = regexp.MustCompile(`^[eE]-?\d`)
)

// ErrExponent is for an amount such as 1e6stake, which the SDK would read as 1 of the coin e6stake.
var ErrExponent = errors.New("has an exponent: write the number in full, or a space before a denomination that begins so")

// ParseGasPrice reads a price on any chain. The result is not for the SDK's constructors, which may panic on its denomination.
func ParseGasPrice(text string) (sdk.DecCoin, error) {
	if parts := gasPrice.FindStringSubmatch(strings.TrimSpace(text)); parts != nil {
		if exponent.MatchString(parts[2]) && !strings.Contains(text, " "+parts[2]) {
			return sdk.DecCoin{}, fmt.Errorf("%q %w", text, ErrExponent)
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
