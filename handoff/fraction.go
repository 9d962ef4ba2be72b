package handoff

import (
	"fmt"
	"math/big"
)

// Fraction is an exact share.
type Fraction struct {
	Numerator, Denominator int64
}

// Compare returns -1, 0 or 1 as f is less than, equal to or more than g.
func (f Fraction) Compare(g Fraction) int {
	return product(f.Numerator, g.Denominator).Cmp(product(g.Numerator, f.Denominator))
}

// Of is that share of a power, rounded down. The share must be at most one.
func (f Fraction) Of(power int64) int64 {
	scaled := product(f.Numerator, power)
	return scaled.Quo(scaled, big.NewInt(f.Denominator)).Int64()
}

func (f Fraction) String() string { return fmt.Sprintf("%d/%d", f.Numerator, f.Denominator) }

// IsShare reports whether it is from zero to one.
func (f Fraction) IsShare() bool {
	return f.Denominator > 0 && 0 <= f.Numerator && f.Numerator <= f.Denominator
}

func product(a, b int64) *big.Int { return new(big.Int).Mul(big.NewInt(a), big.NewInt(b)) }
