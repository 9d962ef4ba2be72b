package courier

import (
	"testing"

	"github.com/cometbft/cometbft/crypto/tmhash"
	cmtjson "github.com/cometbft/cometbft/libs/json"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

func sampleEvidence(t testing.TB) cmttypes.EvidenceList {
	set := members{"a": 1, "b": 1}
	double, err := cmttypes.NewDuplicateVoteEvidence(
		set.vote("a", 5, blockID(tmhash.Sum([]byte("one")))), set.vote("a", 5, blockID(tmhash.Sum([]byte("two")))), timeOf(5), set.set())
	require.NoError(t, err)
	attack := &cmttypes.LightClientAttackEvidence{ConflictingBlock: set.block(7, set), CommonHeight: 5, TotalVotingPower: 2, Timestamp: timeOf(5)}
	return cmttypes.EvidenceList{double, attack}
}

func TestCheckEvidence(t *testing.T) {
	evidence := sampleEvidence(t)
	require.NoError(t, checkEvidence(evidence, evidence.Hash()))

	for name, list := range map[string]cmttypes.EvidenceList{
		"none":          nil,
		"some withheld": {evidence[0]},
		"a null":        {nil},
		"no header":     {&cmttypes.LightClientAttackEvidence{ConflictingBlock: &cmttypes.LightBlock{}}},
	} {
		require.Error(t, checkEvidence(list, evidence.Hash()), name)
	}
}

// An endpoint chooses both the evidence and the hash, so whatever passes must be safe to use.
func FuzzEvidence(f *testing.F) {
	genuine := sampleEvidence(f)
	seed, err := cmtjson.Marshal(genuine)
	require.NoError(f, err)
	f.Add(seed, genuine.Hash())

	f.Fuzz(func(_ *testing.T, text, hash []byte) {
		var list cmttypes.EvidenceList
		if cmtjson.Unmarshal(text, &list) != nil || checkEvidence(list, hash) != nil {
			return
		}
		for _, evidence := range list {
			_ = infraction{evidence: evidence}.key()
			if attack, ok := evidence.(*cmttypes.LightClientAttackEvidence); ok {
				_, _ = ibcclient.Hop{From: members{"a": 1}.trustedAt(1, oneThird).trust, To: attack.ConflictingBlock}.Header()
			}
		}
	})
}
