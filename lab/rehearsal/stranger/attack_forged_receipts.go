package stranger

import (
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
)

// forgeReceipts says, for a validator of the next set or the seated one, that it has the block being decided.
// A node that believed it would end its hold on the old set's last block.
func forgeReceipts(r *peerRaid) {
	const height, validator, signature = 1, 2, 3
	r.every(250*time.Millisecond, func() {
		address := ed25519.PubKey(r.campaign.scout.latest.Load().anyValidator()).Address()
		r.send(urgentChannel, framed(receiptProtocol, fields{}.number(height, r.height()).bytes(validator, address).bytes(signature, noise(64))))
	})
}
