package stranger

import (
	"sync"
	"time"

	"example.org/changeover/internal/wait"
)

// pollForNothing searches for transactions that do not exist, many at a time. A node holds such a search
// while its next block is late, so these fill the places in which wallets wait, just when wallets need them.
func pollForNothing(r *portRaid) {
	var all sync.WaitGroup
	defer all.Wait()
	for range r.share(600, 1) {
		all.Go(func() {
			r.flood(5*time.Second, func() (path, body string) { return "/", call("tx_search", `"query":"tx.hash='%X'"`, noise(32)) })
		})
		wait.Sleep(r.ctx, 10*time.Millisecond)
	}
}
