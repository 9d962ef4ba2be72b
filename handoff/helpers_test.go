package handoff_test

import (
	"time"

	"example.org/changeover/handoff"
)

var (
	defaults = handoff.Rules{}.WithDefaults()
	// sheddingTheSilent were the defaults of 0.3.0.
	sheddingTheSilent = handoff.Rules{ShedAfter: 10 * time.Minute}.WithDefaults()
	epoch             = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

func address(n int) handoff.Address { return handoff.Address{byte(n >> 8), byte(n)} }

// set gives validator n the nth power.
func set(powers ...int64) handoff.Set {
	members := make([]handoff.Member, len(powers))
	for n, power := range powers {
		members[n] = handoff.Member{Address: address(n), Power: power}
	}
	return handoff.NewSet(members...)
}

func addresses(validators ...int) handoff.AddressSet {
	r := handoff.AddressSet{}
	for _, n := range validators {
		r[address(n)] = true
	}
	return r
}

func span(from, to int) (validators []int) {
	for n := from; n < to; n++ {
		validators = append(validators, n)
	}
	return validators
}

// at is a moment on a chain that makes a block a second.
func at(height int64) handoff.BlockInfo {
	return handoff.BlockInfo{Height: height, Time: epoch.Add(time.Duration(height) * time.Second)}
}

func each(moment handoff.BlockInfo, validators ...int) map[handoff.Address]handoff.BlockInfo {
	moments := map[handoff.Address]handoff.BlockInfo{}
	for _, n := range validators {
		moments[address(n)] = moment
	}
	return moments
}
