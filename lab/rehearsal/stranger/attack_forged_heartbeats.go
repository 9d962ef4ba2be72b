package stranger

import (
	"math/rand/v2"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"

	changeovertypes "example.org/changeover/x/changeover/types"
)

// forgeHeartbeats sends the one transaction that needs no account and pays no fee. Half name a real validator and a true
// app hash, so that only the signature is wrong. The rest name nobody, which once took 1.8 ms to find out.
func forgeHeartbeats(r *peerRaid) {
	r.every(200*time.Millisecond, func() {
		known := r.campaign.scout.latest.Load()
		validator := noise(20)
		if rand.IntN(2) == 0 {
			validator = ed25519.PubKey(known.anyValidator()).Address()
		}
		tx, err := changeovertypes.HeartbeatTx(&changeovertypes.MsgHeartbeat{
			Validator: r.campaign.spell(validator), PlanId: known.status.Changeover.Id,
			Height: known.height, AppHash: known.appHash, Signature: noise(64),
		})
		if err == nil {
			r.gossip(tx)
		}
	})
}
