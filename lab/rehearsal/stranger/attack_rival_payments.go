package stranger

import (
	"encoding/hex"
	"time"
)

// spendTwice gives each node another good payment with the same sequence. One at most is ever paid for.
func spendTwice(r *peerRaid) {
	r.every(2*time.Second, func() { r.gossip(r.campaign.scout.wallets[1].payment(0, 1, hex.EncodeToString(noise(8)))) })
}
