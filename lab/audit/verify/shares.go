package verify

import "math"

// Shares are each member's part of a whole.
type Shares map[Address]float64

// Capped shares a whole by weight, with none above a limit, or equally if they are too few for that.
// It searches for the rate, in shares for each unit of weight, at which nothing is left over.
func Capped[W int64 | float64](weights map[Address]W, limit float64) Shares {
	limit = max(limit, 1/float64(len(weights)))
	shares := Shares{}
	low, high := 1e-30, 1e30
	for range 100 {
		rate, sum := math.Sqrt(low*high), 0.0
		for address, weight := range weights {
			shares[address] = min(limit, rate*float64(weight))
			sum += shares[address]
		}
		if sum < 1 {
			low = rate
		} else {
			high = rate
		}
	}
	return shares
}

// Refilled gives what some shares lack of the whole to their operators, each of whose keys gain alike.
// An operator that is above the limit, since there were once too few, loses nothing by it.
func (s Shares) Refilled(limit float64, operators map[Address]string) Shares {
	first, had := map[string]Address{}, Shares{} // an operator goes by one of its keys
	for address, share := range s {
		if _, seen := first[operators[address]]; !seen {
			first[operators[address]] = address
		}
		had[first[operators[address]]] += share
		limit = max(limit, had[first[operators[address]]])
	}
	due, shares := Capped(had, limit), Shares{}
	for address, share := range s {
		operator := first[operators[address]]
		shares[address] = share * due[operator] / had[operator]
	}
	return shares
}

// SharesOf divides the members' powers by a total.
func (s *Set) SharesOf(total int64) Shares {
	shares := Shares{}
	for address, power := range s.Power {
		shares[address] = float64(power) / float64(total)
	}
	return shares
}

// Gain is how much all who have more in other shares gain together.
func (s Shares) Gain(other Shares) (gain float64) {
	for address, share := range other {
		gain += max(0, share-s[address])
	}
	return gain
}

// Sum is how much of the whole they are.
func (s Shares) Sum() float64 { return Shares{}.Gain(s) }
