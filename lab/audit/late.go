package audit

import (
	"time"

	"example.org/changeover/lab/audit/history"
)

// mostLate lets a light load on a crowded machine pass. At 8,000 payments a second, one stall of 0.4 s is too many.
const mostLate = 1000

// walletsKeptUp fails a run whose waits were the load client's doing, and whose load came in other bursts than those written.
func (a *auditor) walletsKeptUp() {
	var late int
	var latest time.Duration
	for _, e := range a.Saved {
		if latest = max(latest, e.Saved.Late); e.Saved.Late > history.Punctual {
			late++
		}
	}
	if late > mostLate {
		a.failf("the wallets themselves held up %d payments by more than %s, and one by %.1f s: give the run more cores, or less load", late, history.Punctual, latest.Seconds())
	}
}
