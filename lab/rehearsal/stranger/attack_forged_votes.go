package stranger

import (
	"math/rand/v2"
	"time"

	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cryptoproto "github.com/cometbft/cometbft/proto/tendermint/crypto"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// forgeVotes sends votes, proposals and block parts that are right in all but their signatures and hashes.
// The votes are real ones with another block in them, so the node must check each.
func forgeVotes(r *peerRaid) {
	r.listen(voteChannel, func(bytes []byte) {
		var message consensusproto.Message
		if r.campaign.volume.echoes && message.Unmarshal(bytes) == nil && message.GetVote().GetVote() != nil && rand.IntN(2) == 0 {
			vote := message.GetVote().Vote
			vote.BlockID, vote.Height = inventedBlock(), vote.Height+rand.Int64N(2)
			r.send(voteChannel, encode(&message))
		}
	})
	r.every(time.Second, func() {
		height, round := r.height(), r.currentView().step.Round
		vote := inventedVote(height)
		r.send(voteChannel, wrap(&consensusproto.Vote{Vote: vote}))
		r.send(dataChannel, wrap(&consensusproto.Proposal{Proposal: cmtproto.Proposal{
			Type: cmtproto.ProposalType, Height: height, Round: round, PolRound: -1, BlockID: vote.BlockID, Timestamp: time.Now(), Signature: noise(64),
		}}))
		r.send(dataChannel, wrap(&consensusproto.BlockPart{Height: height, Round: round, Part: cmtproto.Part{
			Bytes: noise(4 << 10), Proof: cryptoproto.Proof{Total: 1, LeafHash: noise(32)},
		}}))
		r.send(voteBitsChannel, wrap(&consensusproto.VoteSetBits{Height: height, Round: round, Type: vote.Type, BlockID: vote.BlockID}))
	})
}

func inventedBlock() cmtproto.BlockID {
	return cmtproto.BlockID{Hash: noise(32), PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: noise(32)}}
}

func inventedVote(height int64) *cmtproto.Vote {
	return &cmtproto.Vote{
		Type: cmtproto.PrevoteType, Height: height, BlockID: inventedBlock(), Timestamp: time.Now(), ValidatorAddress: noise(20), Signature: noise(64),
	}
}
