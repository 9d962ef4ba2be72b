package fair

import (
	"bytes"
	"time"
)

// The mempool's door answers a broadcast at once, and bounds what refusals cost. A queue for the turnstile would be one that it cannot
// see. So a read that looks like a broadcast is lent its cost, which is repaid when it reaches the door. An address whose
// requests only look like broadcasts, or bring junk, uses up its allowance, and then waits at the turnstile as all others do.
var broadcasts = NewAllowances()

// junkCost is more than that of a transaction's request and its check.
const junkCost = 300 * time.Microsecond

// looksLikeABroadcast is also true of a head that has come without its body.
func looksLikeABroadcast(read []byte) bool {
	return bytes.Contains(read, []byte("broadcast_tx_")) || bytes.HasPrefix(read, []byte("POST /cosmos/tx/v1beta1/txs ")) ||
		bytes.HasPrefix(read, []byte("POST / ")) && bytes.HasSuffix(read, []byte("\r\n\r\n"))
}

func (s *Allowances) lend(client Client, cost time.Duration) (lent bool) {
	s.with(client, func(a *account, now time.Time) {
		if lent = a.hasSome(now) && s.common.hasSome(now); lent {
			a.spend(now, cost*allowanceIn)
			s.common.spend(now, cost*commonIn)
		}
	})
	return lent
}

// NoteBroadcast says that a request with new transactions of so many bytes has reached the door.
func NoteBroadcast(from Client, txBytes int) {
	if !from.Public() || !Strained() {
		return
	}
	const reads, spelling = 3, 2
	cost := reads*callCost + time.Duration(spelling*txBytes)*byteCost
	broadcasts.with(from, func(a *account, now time.Time) {
		a.spend(now, -cost*allowanceIn)
		broadcasts.common.spend(now, -cost*commonIn)
	})
}

// NoteJunk says that a transaction has been checked in vain.
func NoteJunk(from Client) {
	if from.Public() && Strained() {
		broadcasts.with(from, func(a *account, now time.Time) {
			a.spend(now, junkCost*allowanceIn)
			broadcasts.common.spend(now, junkCost*commonIn)
		})
	}
}
