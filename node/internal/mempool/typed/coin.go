package typed

import "github.com/holiman/uint256"

// Coin has as many bits as the SDK's. Its denomination has not been validated, since each chain has its own rule for that.
type Coin struct {
	Denom  []byte
	Digits []byte // the amount, as it was written
	Amount uint256.Int
}

// ParseCoin takes only a positive amount.
func ParseCoin(encoded Fields) (c Coin, ok bool) {
	c.Denom, c.Digits = encoded.Bytes(1), encoded.Bytes(2)
	c.Amount, ok = ParseAmount(c.Digits)
	return c, ok && len(c.Denom) > 0 && len(encoded) == 0
}

// ParseAmount takes only a positive number, spelt as the SDK spells it. The SDK also reads signs, underscores and other bases.
func ParseAmount(digits []byte) (amount uint256.Int, ok bool) {
	const digitsInAWord = 19
	if len(digits) == 0 || digits[0] == '0' {
		return amount, false
	}
	for _, digit := range digits {
		if digit < '0' || digit > '9' {
			return amount, false
		}
		amount[0] = 10*amount[0] + uint64(digit-'0')
	}
	ok = len(digits) <= digitsInAWord || amount.SetFromDecimal(string(digits)) == nil
	return amount, ok
}
