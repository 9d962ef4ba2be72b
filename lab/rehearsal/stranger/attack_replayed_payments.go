package stranger

import (
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
)

// replayPayments has a large payment admitted, voids it with a rival at another node, and then sends it again and again.
// A standard node once checked every copy of what it had admitted before, outside the strangers' share of its time.
func replayPayments(r *peerRaid) {
	const payments, copies = 200, 100
	var tx []byte
	sent := 0
	r.every(100*time.Millisecond, func() {
		if sent%copies == 0 {
			tx = r.campaign.scout.wallets[1].payment(0, payments, r.node.Name)
		}
		sent++
		r.send(mempoolChannel, wrap(&mempoolproto.Txs{Txs: [][]byte{tx}}))
	})
}
