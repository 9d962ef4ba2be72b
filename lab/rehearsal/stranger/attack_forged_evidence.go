package stranger

import (
	"bytes"
	"math/rand/v2"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// forgeEvidence accuses somebody of signing twice, at any height: the node must look each up, in its archive if need be.
func forgeEvidence(r *peerRaid) {
	r.every(100*time.Millisecond, func() {
		height := 1 + rand.Int64N(r.height())
		a, b := inventedVote(height), inventedVote(height)
		if b.ValidatorAddress = a.ValidatorAddress; bytes.Compare(a.BlockID.Hash, b.BlockID.Hash) > 0 {
			a, b = b, a
		}
		twice := &cmtproto.DuplicateVoteEvidence{VoteA: a, VoteB: b, TotalVotingPower: 1, ValidatorPower: 1, Timestamp: time.Now()}
		r.send(evidenceChannel, encode(&cmtproto.EvidenceList{
			Evidence: []cmtproto.Evidence{{Sum: &cmtproto.Evidence_DuplicateVoteEvidence{DuplicateVoteEvidence: twice}}},
		}))
	})
}
