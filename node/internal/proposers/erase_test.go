package proposers

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// Each trial takes one set through many histories, and counts as erased if they all end with the same priorities.
func TestMagnifiedPowersEraseThePriorities(t *testing.T) {
	const trials, histories = 20, 20
	for _, size := range []int{4, 180} {
		for _, total := range []int64{1e4, 1e6, 25e7, 1e10} {
			for cycles := 1; cycles <= 3; cycles++ {
				random, erased := rand.New(rand.NewPCG(1, uint64(total))), 0
				for range trials {
					var members []*cmt.Validator
					for i := range size {
						members = append(members, cmt.NewValidator(ed25519.GenPrivKeyFromSecret(fmt.Append(nil, i)).PubKey(), 1+random.Int64N(2*total/int64(size))))
					}
					outcomes := map[string]bool{}
					for range histories {
						set := cmt.NewValidatorSet(members)
						for _, v := range set.Validators {
							v.ProposerPriority = random.Int64N(2*set.TotalVotingPower()) - set.TotalVotingPower()
						}
						set.IncrementProposerPriority(1)
						order := &Order{set: set}
						for range cycles {
							require.NoError(t, order.Advance(Magnified(members)))
							require.NoError(t, order.Advance(members))
						}
						outcome := ""
						for _, v := range order.set.Validators {
							outcome += fmt.Sprint(v.ProposerPriority, " ")
						}
						outcomes[outcome] = true
					}
					if len(outcomes) == 1 {
						erased++
					}
				}
				t.Logf("%d validators, power %d, %d times: erased in %d of %d", size, total, cycles, erased, trials)
				if total <= 1e6 && cycles > 1 {
					require.Equal(t, trials, erased)
				}
			}
		}
	}
}

// A node that has only headers tries every order that is one small shift from the truth.
func TestHeadersLeaveManyOrdersStanding(t *testing.T) {
	const size = 20
	random := rand.New(rand.NewPCG(1, 2))
	var members []*cmt.Validator
	for i := range size {
		members = append(members, cmt.NewValidator(ed25519.GenPrivKeyFromSecret(fmt.Append(nil, i)).PubKey(), 1+random.Int64N(25e6)))
	}
	truth := cmt.NewValidatorSet(members)
	var rivals []*cmt.ValidatorSet
	for i := range size - 1 {
		rival := truth.Copy()
		rival.Validators[i].ProposerPriority++
		rival.Validators[i+1].ProposerPriority--
		rivals = append(rivals, rival)
	}
	for height := 1; height <= 100_000; height++ {
		truth.IncrementProposerPriority(1)
		standing := rivals[:0]
		for _, rival := range rivals {
			if rival.IncrementProposerPriority(1); rival.Proposer.Address.String() == truth.Proposer.Address.String() {
				standing = append(standing, rival)
			}
		}
		rivals = standing
	}
	t.Logf("%d of %d false orders name every proposer of 100,000 blocks", len(rivals), size-1)
	require.NotEmpty(t, rivals)
}
