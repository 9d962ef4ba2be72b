package stranger

import (
	"slices"
	"time"
)

// withholdTransactions offers transactions that it never sends: each real one that it hears of, and thousands that do not
// exist.
func withholdTransactions(r *peerRaid) {
	r.listen(poolChannel, func(message []byte) {
		if !r.campaign.volume.echoes {
			return
		}
		if news := r.newsIn(message); len(news) > 0 {
			r.sendToAll(poolChannel, fields{}.bytes(poolHave, news...))
		}
	})
	r.every(time.Second, func() {
		r.send(poolChannel, fields{}.bytes(poolHave, slices.Collect(slices.Chunk(noise(1000*poolIDBytes), poolIDBytes))...))
	})
}
