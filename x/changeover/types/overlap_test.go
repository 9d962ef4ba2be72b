package types

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/handoff"
)

func overlapKey(name ...any) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Append(nil, name...))
}

func overlapMember(power int64, name ...any) handoff.Member {
	return MemberOf(PublicKey{Ed25519: overlapKey(name...).PubKey().Bytes()}, power)
}

func applyChanges(t testing.TB, set *cmttypes.ValidatorSet, changes []handoff.Member) {
	updates, err := cmttypes.PB2TM.ValidatorUpdates(UpdatesOf(changes))
	require.NoError(t, err)
	require.NoError(t, set.UpdateWithChangeSet(updates))
	set.IncrementProposerPriority(1)
}

// turnsOfOldSeats counts them by CometBFT's own code, in the first rounds of each height, while members come and go and powers swing.
func turnsOfOldSeats(t *testing.T, seed uint64, sitOut bool) (turns int) {
	random := rand.New(rand.NewPCG(seed, 0))
	var old, own handoff.Set
	for i := range 1 + random.IntN(12) {
		old = old.Apply(handoff.Set{overlapMember(9, "old", i)})
	}
	for i := range 1 + random.IntN(6) {
		own = own.Apply(handoff.Set{overlapMember(1+random.Int64N(3), "new", i)})
	}
	given, comet := own, cmttypes.NewValidatorSet(nil)
	applyChanges(t, comet, own)
	for height := range 400 {
		previous, one := own, own[random.IntN(len(own))]
		switch random.IntN(12) {
		case 0:
			one.Power = 0
			own = own.Apply(handoff.Set{one, overlapMember(1+random.Int64N(1000), "later", height)})
		case 1, 2, 3:
			one.Power = 1 + random.Int64N([]int64{3, 1000, 1e9}[random.IntN(3)])
			own = own.Apply(handoff.Set{one})
		}
		if !sitOut {
			previous = own
		}
		next, scale := handoff.Overlap{Old: old, Counterweight: CounterweightFor(own)}.Beside(own, previous)
		applyChanges(t, comet, given.ChangesTo(next))
		given = next
		for round, set := 0, comet.Copy(); round < 10; round++ {
			if set.GetProposer().VotingPower < scale {
				turns++
			}
			set.IncrementProposerPriority(1)
		}
	}
	return turns
}

func TestNoOldSeatEverProposes(t *testing.T) {
	var control int
	for seed := range uint64(20) {
		require.Zero(t, turnsOfOldSeats(t, seed, true), "seed %d", seed)
		control += turnsOfOldSeats(t, seed, false)
	}
	t.Log(control)
	require.Positive(t, control, "unless they sit out a change of members, they should")
}

// With a key of small order, any signature of a zero scalar and such a point would be valid.
func TestTheCounterweightsKeyTakesNoTrivialSignature(t *testing.T) {
	key, err := KeyOf(CounterweightFor(handoff.Set{overlapMember(1)})).Parse()
	require.NoError(t, err)
	identity := append([]byte{1}, make([]byte, 63)...)
	require.True(t, ed25519.PubKey(identity[:32]).VerifySignature([]byte("vote"), identity))
	require.False(t, key.VerifySignature([]byte("vote"), identity))
}

// BenchmarkCommit is what 80 old seats add to the commit of 180 validators: its bytes, and each node's check of it and of every vote.
func BenchmarkCommit(b *testing.B) {
	for _, seats := range []int{0, 80} {
		keys := map[handoff.Address]ed25519.PrivKey{}
		members := func(name string, count int) (set handoff.Set) {
			for i := range count {
				m := overlapMember(int64(1000+i), name, i)
				set, keys[m.Address] = append(set, m), overlapKey(name, i)
			}
			return handoff.NewSet(set...)
		}
		own := members("new", 180)
		seated, _ := handoff.Overlap{Old: members("old", seats), Counterweight: CounterweightFor(own)}.Beside(own, own)
		set := cmttypes.NewValidatorSet(nil)
		applyChanges(b, set, seated)
		hash := make([]byte, 32)
		commit := &cmttypes.Commit{Height: 1e7, BlockID: cmttypes.BlockID{Hash: hash, PartSetHeader: cmttypes.PartSetHeader{Total: 1, Hash: hash}}}
		var votes []*cmttypes.Vote
		for i, v := range set.Validators {
			key, held := keys[AddressOf(v.Address)]
			if commit.Signatures = append(commit.Signatures, cmttypes.NewCommitSigAbsent()); held {
				vote := &cmttypes.Vote{Type: cmtproto.PrecommitType, Height: commit.Height, BlockID: commit.BlockID, Timestamp: time.Now(), ValidatorAddress: v.Address, ValidatorIndex: int32(i)}
				vote.Signature, _ = key.Sign(cmttypes.VoteSignBytes("chain", vote.ToProto()))
				commit.Signatures[i], votes = vote.CommitSig(), append(votes, vote)
			}
		}
		b.Run(fmt.Sprintf("commit/seats=%d", seats), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, set.VerifyCommit("chain", commit.BlockID, commit.Height, commit))
			}
			b.ReportMetric(float64(commit.ToProto().Size()), "bytes")
		})
		b.Run(fmt.Sprintf("precommits/seats=%d", seats), func(b *testing.B) {
			for b.Loop() {
				require.False(b, slices.ContainsFunc(votes, func(vote *cmttypes.Vote) bool {
					return vote.Verify("chain", set.Validators[vote.ValidatorIndex].PubKey) != nil
				}))
			}
		})
	}
}
