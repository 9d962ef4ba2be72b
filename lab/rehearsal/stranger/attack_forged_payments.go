package stranger

import (
	"time"

	mempoolproto "github.com/cometbft/cometbft/proto/tendermint/mempool"
)

// forgePayments floods CometBFT's own mempool channel with payments whose signatures are wrong.
func forgePayments(r *peerRaid) {
	model := r.campaign.scout.wallets[0].payment(0, 1, "")
	r.every(500*time.Millisecond, func() { r.send(mempoolChannel, wrap(&mempoolproto.Txs{Txs: forgeries(model, 5)})) })
}
