package genesis

import (
	"crypto/sha256"
	"slices"

	sdk "github.com/cosmos/cosmos-sdk/types"

	"example.org/changeover/lab/audit/record"
	"example.org/changeover/lab/internal/varied"
	"example.org/changeover/lab/rehearsal/scenario"
)

// A sample has one account or record in sampleOneIn, within these bounds.
const sampleOneIn, leastSample, mostSample = 2000, 8, 500

// Sample is the part of the chain's first state that the audit follows to the end. Only Larkspur's fees and messages are known to it.
func Sample(s scenario.Scenario, denom string) (*record.Sample, error) {
	if s.Daemon != nil || s.Chain.App != scenario.Larkspur {
		return nil, nil //nolint:nilnil // there is none
	}
	people := Population(s)
	sample := &record.Sample{AllRecords: people.Records}
	add := func(address sdk.AccAddress, coins ...sdk.Coin) {
		sample.Accounts = append(sample.Accounts, record.SampledAccount{Name: address.String(), Address: address, Coins: sdk.NewCoins(coins...)})
	}
	for i, user := range sampleOf(people.Accounts) {
		coins := []sdk.Coin{sdk.NewInt64Coin(denom, people.Balance)}
		if s.Load.Varied && user < varied.Holders {
			coins = append(coins, sdk.NewInt64Coin(varied.Denom, varied.Holding))
		}
		if add(people.Address(user), coins...); s.Load.Varied && i%4 == 0 {
			add(varied.Newcomer(people.Seed, uint64(i*i/16)))
		}
	}
	for _, id := range sampleOf(people.Records) {
		first := people.Record(id, func(user uint64) string { return people.Address(user).String() }, denom)
		value, err := first.Marshal()
		if err != nil {
			return nil, err
		}
		hash := sha256.Sum256(value)
		sample.Records = append(sample.Records, record.SampledRecord{ID: id, Hash: hash[:]})
	}
	return sample, nil
}

// sampleOf takes half from the first numbers, which the load favours, and half from all over.
func sampleOf(count uint64) (picked []uint64) {
	half := min(max(count/sampleOneIn, leastSample), mostSample) / 2
	for i := range min(half, count) {
		picked = append(picked, i, (i+1)*(count-1)/half)
	}
	slices.Sort(picked)
	return slices.Compact(picked)
}
