package types

import (
	"cosmossdk.io/math"
	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/handoff"
)

// Cuts are the shares of a block's fees and inflation that a plan takes before the stakers get the rest. A provider's share is of the fees alone, and comes after these.
type Cuts struct {
	// Overlap comes first, and goes to one old validator in each block, in turn.
	Overlap Fraction
	// Pay is of what is left, and goes to the signers by power.
	Pay Fraction
}

// CutsOf has no overlap's cut for rules without an overlap.
func CutsOf(rules handoff.Rules, terms Terms) Cuts {
	cuts := Cuts{Pay: PayOf(terms)}
	if rules.Overlap > 0 {
		cuts.Overlap = Fraction(rules.OverlapPay)
	}
	return cuts
}

// Of is a share of an income. One that is not from 0 to 1 is nothing.
func (f Fraction) Of(income sdk.Coins) sdk.Coins {
	if !f.takes() {
		return nil
	}
	return Portion(income, f.Numerator, f.Denominator)
}

func (f Fraction) takes() bool { return f.Numerator > 0 && handoff.Fraction(f).IsShare() }

func (f Fraction) dec() math.LegacyDec {
	if !f.takes() {
		return math.LegacyZeroDec()
	}
	return math.LegacyNewDec(f.Numerator).QuoInt64(f.Denominator)
}

// Earners say how much of each cut is paid out. The part of whoever is absent, or has no payee, stays with the rest.
type Earners struct {
	// Seats is the share of the overlap's seats that are paid, and StakedSeats that of those whose pay is the stakers' too.
	Seats, StakedSeats Fraction
	// Signers is the share of the voting power that is paid.
	Signers Fraction
}

// LeftToStakers is their share of the inflation, on average over the seats' turns.
func (c Cuts) LeftToStakers(paid Earners) math.LegacyDec {
	one, overlap := math.LegacyOneDec(), c.Overlap.dec()
	afterOverlap, afterPay := one.Sub(overlap.Mul(paid.Seats.dec())), one.Sub(c.Pay.dec().Mul(paid.Signers.dec()))
	return afterOverlap.Mul(afterPay).Add(overlap.Mul(paid.StakedSeats.dec()))
}
