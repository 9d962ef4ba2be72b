package changeover_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
	clienttypes "github.com/cosmos/ibc-go/v10/modules/core/02-client/types"
	ibctm "github.com/cosmos/ibc-go/v10/modules/light-clients/07-tendermint"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff/following"
)

// canSpare reports whether each set that is yet to sign would have its quorum without one more key.
func (f *followedChain) canSpare(key string) bool {
	for _, set := range []int64{f.height, f.height + 1, f.height + 2} {
		var down int64
		for _, name := range append(slices.Collect(maps.Keys(f.down)), key) {
			if _, validator := f.sets[set].GetByAddress(consAddress(name)); validator != nil {
				down += validator.VotingPower
			}
		}
		if 3*down >= f.sets[set].TotalVotingPower() {
			return false
		}
	}
	return true
}

func byOperator(set *cmttypes.ValidatorSet) powers {
	sums := powers{}
	for name := range hubSet {
		for _, key := range []string{name, name + "2"} {
			if _, seat := set.GetByAddress(consAddress(key)); seat != nil {
				sums[name] += seat.VotingPower
			}
		}
	}
	return sums
}

// requireLawfulChange checks the last block's. With too few operators for the cap, each has an equal share. Only steps
// bring those down again, since to do it at once would move more than a linked chain's client can follow.
func (f *followedChain) requireLawfulChange() {
	before, after := f.sets[f.height+1], f.sets[f.height+2]
	var lost, removed int64
	for _, old := range before.Validators {
		if _, stays := after.GetByAddress(old.Address); stays == nil {
			removed += old.VotingPower
		} else {
			lost += max(0, old.VotingPower-stays.VotingPower)
		}
	}
	require.EqualValues(f, following.WholePower, after.TotalVotingPower())
	had, has := byOperator(before), byOperator(after)
	most := max(slices.Max(slices.Collect(maps.Values(had))), following.WholePower/int64(min(4, len(has))))
	require.LessOrEqual(f, after.Validators[0].VotingPower, most)
	require.LessOrEqual(f, slices.Max(slices.Collect(maps.Values(has))), most+1, "two seats are rounded apart")
	if lost+removed > following.WholePower/100 {
		require.Zero(f, lost, "only a removal moves more than a step, and it takes nothing from those who stay")
	}
}

// A block that fails, or a set that would stall CometBFT, fails the test by itself. The chain may refuse any proof.
func TestWhateverBefallsAFollowerItKeepsItsCapAndEndsOnTheProvidersSet(t *testing.T) {
	names := slices.Sorted(maps.Keys(hubSet))
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := followingFounders(t), rand.New(rand.NewPCG(seed, 0))
			thaw := func(client *ibctm.ClientState) { client.FrozenHeight = clienttypes.ZeroHeight() }
			offence := random.IntN(250)
			for i := range 250 {
				name := names[random.IntN(len(names))]
				key := name + []string{"", "2"}[random.IntN(2)]
				switch random.IntN(14) {
				case 0, 1:
					_ = f.try(f.tagged(name, f.listing(name, key)))
				case 2:
					f.edit(name, "hub/"+name, "")
					_ = f.try(f.recordProof(name, nil))
				case 3, 4:
					f.bonded["hub/"+name] = 1 + random.Int64N(1<<random.IntN(20))
					delete(f.bonded, "hub/"+names[1+random.IntN(len(names)-1)])
					_ = f.try(f.setProof())
				case 5, 6, 7:
					f.run(key)
				case 8, 9:
					if f.canSpare(key) {
						f.stop(key)
					}
				case 10:
					f.changeClient(thaw)
					if random.IntN(5) == 0 {
						f.changeClient(func(client *ibctm.ClientState) { client.FrozenHeight = ibctm.FrozenHeight })
					}
				}
				if i == offence {
					f.accuse(abci.MisbehaviorType_DUPLICATE_VOTE, "a", 1, f.height, f.now)
				}
				f.now = f.now.Add(time.Duration(random.IntN(2*followStep)) * time.Second)
				f.block()
				f.requireLawfulChange()
			}
			require.Zero(t, f.countEvents("changeover.v1.EventUpdateHeld"))

			f.changeClient(thaw)
			f.steps(11)
			for name, power := range hubSet {
				f.bonded["hub/"+name] = power
				f.run(name, name+"2")
			}
			f.do(f.setProof())
			for _, name := range names {
				_ = f.try(f.tagged(name, f.listing(name, name)))
			}
			f.steps(120)
			f.requireSeats(powers{"b": 20, "c": 20, "d": 10, "e": 10, "f": 20, "g": 20})
			require.Empty(t, f.status().Alarm)
		})
	}
}
