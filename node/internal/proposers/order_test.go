package proposers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func newValidator(power int64) *cmt.Validator {
	return cmt.NewValidator(ed25519.GenPrivKey().PubKey(), power)
}

func newSet(size int) *cmt.ValidatorSet {
	var members []*cmt.Validator
	for rank := range size {
		members = append(members, newValidator(1_000_000/int64(rank+3)))
	}
	return cmt.NewValidatorSet(members)
}

func newOrder(t *testing.T, set *cmt.ValidatorSet) *Order {
	order, err := New(set)
	require.NoError(t, err)
	return order
}

func TestAnOrderFollowsCometBFTThroughChangesOfTheSet(t *testing.T) {
	set, random := newSet(10), rand.New(rand.NewPCG(1, 1))
	order := newOrder(t, set)
	for range 3000 {
		some := set.Validators[random.IntN(set.Size())]
		changes := [][]*cmt.Validator{
			nil, {some.Copy()}, {cmt.NewValidator(some.PubKey, 1+random.Int64N(1<<random.IntN(30)))},
			{cmt.NewValidator(some.PubKey, 0), newValidator(1 + random.Int64N(1<<random.IntN(30)))},
		}
		require.NoError(t, set.UpdateWithChangeSet(changes[random.IntN(len(changes))]))
		set.IncrementProposerPriority(1)
		require.NoError(t, order.Advance(set.Validators))
		require.Equal(t, set.Validators, order.Set().Validators)
		newOrder(t, set)
	}
}

func TestLessThanAThirdCannotRefuteATrueOrder(t *testing.T) {
	set := newSet(20)
	order, liars := newOrder(t, set), set.Copy().Validators[:2]
	for height := range 1000 {
		set.IncrementProposerPriority(1)
		named, round := set.Proposer, int32(0)
		if height%7 == 0 {
			named, round = set.CopyIncrementProposerPriority(1).Proposer, 1
		} else if slices.ContainsFunc(liars, func(v *cmt.Validator) bool { return v.PubKey.Equals(named.PubKey) }) {
			named = set.Validators[height%set.Size()]
		}
		require.NoError(t, order.Follow(set.Validators, &cmt.Header{ProposerAddress: named.Address}, round))
		require.False(t, order.Refuted())
	}
	require.Equal(t, liars[0].VotingPower+liars[1].VotingPower, order.Blame())
}

func TestASmallLieIsRefutedInTime(t *testing.T) {
	set := newSet(100)
	for _, share := range []int64{5, 50, 500} {
		lie, blocks, wrong := set.Copy(), 0, 0
		lie.Validators[98].ProposerPriority += set.TotalVotingPower() / share
		lie.Validators[99].ProposerPriority -= set.TotalVotingPower() / share
		order := newOrder(t, lie)
		for ; !order.Refuted(); blocks++ {
			require.Less(t, blocks, 1_000_000)
			set.IncrementProposerPriority(1)
			require.NoError(t, order.Follow(set.Validators, &cmt.Header{ProposerAddress: set.Proposer.Address}, 0))
			if !order.set.Proposer.PubKey.Equals(set.Proposer.PubKey) {
				wrong++
			}
		}
		t.Logf("1/%d of the power was moved: refuted after %d blocks, with %d wrong proposers", share, blocks, wrong)
	}
}

func TestPrioritiesThatCometBFTNeverHasAreRefused(t *testing.T) {
	for _, lie := range [][2]int64{{-1, 0}, {2, 0}, {math.MaxInt64 / 2, -math.MaxInt64 / 2}, {math.MinInt64, math.MinInt64}} {
		set := newSet(2)
		set.Validators[0].ProposerPriority, set.Validators[1].ProposerPriority = lie[0], lie[1]
		_, err := New(set)
		require.Error(t, err, lie)
	}
}

// In one block, long since pruned, a unit of power was with another validator. Both orders are true, each of its own chain,
// and the sets and proposers that a joiner can verify are the same.
func TestTwoTrueOrdersCanNameTheSameProposersForLong(t *testing.T) {
	var members []*cmt.Validator
	for rank := range 4 { // with fixed keys, since addresses break ties
		members = append(members, cmt.NewValidator(ed25519.GenPrivKeyFromSecret([]byte{byte(rank)}).PubKey(), 1_000_000/int64(rank+3)))
	}
	set := cmt.NewValidatorSet(members)
	one, other, moved := newOrder(t, set), newOrder(t, set), set.Copy().Validators
	moved[1].VotingPower++
	moved[2].VotingPower--
	require.NoError(t, one.Advance(set.Validators))
	require.NoError(t, other.Advance(moved))
	alike := 0
	for ; slices.Equal(one.set.Proposer.Address, other.set.Proposer.Address); alike++ {
		require.Less(t, alike, 1_000_000, "the difference matters in the end")
		require.NoError(t, one.Advance(set.Validators))
		require.NoError(t, other.Advance(set.Validators))
	}
	require.Greater(t, alike, 200_000)
}
