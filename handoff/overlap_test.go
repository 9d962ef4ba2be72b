package handoff

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func numbered(first int, powers ...int64) (set Set) {
	for i, power := range powers {
		set = append(set, Member{Address: Address{byte((first + i) >> 8), byte(first + i)}, Power: power})
	}
	return set
}

var counterweight = Member{Address: Address{0xff}}

func TestOldSeatsChangeNoGroupsStandingAgainstAThirdOrTwoThirds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		powers := make([]int64, 1+random.IntN(6))
		base := []int64{0, 0, 1_000_000, 400_000_000_000}[random.IntN(4)]
		for i := range powers {
			powers[i] = base + 1 + random.Int64N(3)
		}
		own, old := numbered(0, powers...), numbered(100, slices.Repeat([]int64{7}, 1+random.IntN(200))...)
		set, scale := Overlap{old, counterweight}.Beside(own, own)
		if set.Validate() != nil || len(set.Only(old.Addresses())) != len(old) || !slices.Equal(set.WithoutOverlap(scale), own) {
			t.Fatalf("%v beside %d seats is %v", powers, len(old), set)
		}
		for mask := range 1 << len(own) {
			var power int64
			for i := range own {
				power += powers[i] * int64(mask>>i&1)
			}
			for _, share := range []Fraction{{1, 3}, {2, 3}} {
				for _, help := range []int64{0, int64(len(old))} {
					was, is := Fraction{power, own.Total()}.Compare(share) > 0, Fraction{power*scale + help, set.Total()}.Compare(share) > 0
					if was != is {
						t.Fatalf("of %v, a power of %d with %d old seats has over %s: %t", powers, power, help, share, is)
					}
				}
			}
		}
	}
}

func TestASetThatCometBFTCouldNotTakeScaledHasNoOverlap(t *testing.T) {
	old := numbered(20_000, 1, 1)
	for _, own := range []Set{numbered(0, MaxPower), numbered(0, MaxPower/100+1), numbered(0, slices.Repeat([]int64{1}, MaxMembers-1)...)} {
		t.Run(fmt.Sprint(len(own), own.Total()), func(t *testing.T) {
			if set, scale := (Overlap{old, counterweight}).Beside(own, own); scale != 1 || !slices.Equal(set, own) {
				t.Fatalf("the scale is %d, and there are %d members", scale, len(set))
			}
		})
	}
}

func TestASourceThatOffersTheCounterweightsKeyKeepsThatPower(t *testing.T) {
	own := append(numbered(0, 2), Member{Address: counterweight.Address, Power: 1})
	if set, scale := (Overlap{numbered(9, 5), counterweight}).Beside(own, own); !slices.Equal(set.WithoutOverlap(scale), own) {
		t.Fatal(set)
	}
}
