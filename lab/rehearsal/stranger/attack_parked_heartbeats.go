package stranger

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// The fields of the fast mempool's message.
const (
	poolHave = 1
	poolWant = 2
	poolTxs  = 4

	poolIDBytes = 32
)

// parkHeartbeats keeps its queue at each node full of forgeries. It fetches each heartbeat as early as it can, and puts
// it at the back of those queues. Nodes once asked no honest peer for it then, and the chain never saw a set as ready.
func parkHeartbeats(r *peerRaid) {
	r.listen(poolChannel, func(message []byte) {
		if news := r.newsIn(message); len(news) > 0 {
			r.send(poolChannel, fields{}.bytes(poolWant, news...))
			r.sendToAll(poolChannel, fields{}.bytes(poolHave, news...))
		}
		fields(message).each(func(field protowire.Number, value []byte) {
			if field == poolTxs && bytes.Contains(value, []byte("MsgHeartbeat")) {
				r.sendToAll(poolChannel, fields{}.bytes(poolTxs, value))
			}
		})
	})
	model := r.campaign.scout.wallets[0].payment(0, 7, "")
	backlog := 110
	r.every(r.campaign.volume.parkedPause, func() {
		count := 4
		if backlog--; backlog >= 0 {
			count = 100
		}
		// Any question is answered at once, and with the news.
		r.send(poolChannel, fields{}.bytes(poolWant, noise(poolIDBytes)).bytes(poolTxs, forgeries(model, count)...))
	})
}

// newsIn returns the hashes that a message is the first to offer.
func (r *peerRaid) newsIn(message fields) (news [][]byte) {
	message.each(func(field protowire.Number, id []byte) {
		if field == poolHave && r.isNews(id) {
			news = append(news, id)
		}
	})
	return news
}
