package main

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"example.org/changeover/x/changeover/types"
)

// fraction is a flag such as 1/5, 20% or 0.2.
type fraction types.Fraction

func (*fraction) Type() string { return "SHARE" }

func (f *fraction) String() string {
	if f.Denominator == 0 {
		return ""
	}
	return fmt.Sprintf("%d/%d", f.Numerator, f.Denominator)
}

var decimal = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)(\s?%)?$`)

// Set refuses a bare number from 1 up, which could be meant as a percentage.
func (f *fraction) Set(text string) error {
	const advice = "write a share as 1/5, 20% or 0.2"
	parts := decimal.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		if _, err := fmt.Sscanf(text+"\n", "%d/%d\n", &f.Numerator, &f.Denominator); err != nil || f.Denominator <= 0 {
			return errors.New(advice)
		}
		return nil
	}
	share, _ := new(big.Rat).SetString(parts[1]) // the pattern admits only numbers
	switch isPercentage := parts[2] != ""; {
	case isPercentage:
		share.Quo(share, big.NewRat(100, 1))
	case share.Cmp(big.NewRat(1, 1)) >= 0:
		return fmt.Errorf("that could mean %s%%: %s, and the whole as 100%%", parts[1], advice)
	}
	if !share.Num().IsInt64() || !share.Denom().IsInt64() {
		return errors.New("it has too many digits: " + advice)
	}
	*f = fraction{Numerator: share.Num().Int64(), Denominator: share.Denom().Int64()}
	return nil
}
