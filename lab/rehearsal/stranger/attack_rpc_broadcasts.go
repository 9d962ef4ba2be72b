package stranger

import (
	"encoding/base64"
	"math/rand/v2"
	"time"
)

// broadcastJunk sends forged payments, and good ones beyond a gap in their sequence, by every route that takes a transaction.
func broadcastJunk(r *portRaid) {
	routes := []string{"broadcast_tx_sync", "broadcast_tx_async", "broadcast_tx_commit", "check_tx"}
	w := r.scout.wallets[0]
	model := w.payment(0, 1, "")
	r.flood(250*time.Millisecond, func() (path, body string) {
		tx := forgeries(model, 1)[0]
		if rand.IntN(4) == 0 {
			tx = w.payment(1+rand.Uint64N(100), 1, "")
		}
		return "/", call(routes[rand.IntN(len(routes))], `"tx":%q`, base64.StdEncoding.EncodeToString(tx))
	})
}
