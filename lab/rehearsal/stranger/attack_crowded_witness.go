package stranger

import (
	"sync"

	"github.com/cometbft/cometbft/crypto/ed25519"
	cmttypes "github.com/cometbft/cometbft/types"
)

type firstSighting struct {
	Key   []byte `json:"key"`
	Proof struct {
		At                   struct{ Height, Round, Step int64 }
		SignBytes, Signature []byte
	} `json:"proof"`
}

// crowdTheWitness has 512 keys of its own ask what they last signed, and shows a true signature by each. They once
// pushed a validator's signature out of what the node would testify to, so that the validator might sign again.
func crowdTheWitness(r *peerRaid) {
	crowd.once.Do(func() { crowd.bulletin = inventCrowd(r.campaign.ChainID) })
	r.send(guardChannel, crowd.bulletin)
}

var crowd struct {
	once     sync.Once
	bulletin []byte
}

func inventCrowd(chainID string) []byte {
	const asking, prevote = 0, 2
	bulletin := firstBulletin{Following: true}
	signBytes := cmttypes.VoteSignBytes(chainID, inventedVote(1))
	for range 512 {
		key := ed25519.GenPrivKey()
		sighting := firstSighting{Key: fields{}.bytes(1, key.PubKey().Bytes())}
		sighting.Proof.At.Height, sighting.Proof.At.Step, sighting.Proof.SignBytes = 1, prevote, signBytes
		sighting.Proof.Signature, _ = key.Sign(signBytes) // it never fails
		bulletin.Roll = append(bulletin.Roll, firstCall{Key: sighting.Key, Says: asking})
		bulletin.Sightings = append(bulletin.Sightings, sighting)
	}
	return bulletin.encode()
}
