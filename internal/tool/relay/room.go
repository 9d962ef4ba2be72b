package relay

import (
	"sync"
	"time"

	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/gogoproto/proto"
)

const (
	// maxTxBytes lets a simulation, which travels in hex, fit the megabyte that a stock RPC accepts.
	maxTxBytes = 450_000
	// crampedFor is how long a smaller limit is believed. An endpoint may have lied about it.
	crampedFor = 5 * time.Minute
)

// room is how large a transaction To is thought to take. No query gives a mempool's limit or a proxy's, so it is learnt from refusals.
type room struct {
	mu     sync.Mutex
	limit  int
	learnt time.Time
}

func (r *room) bytes() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.learnt) > crampedFor {
		return maxTxBytes
	}
	return r.limit
}

// refused notes that these messages were too large behind these headers, and leaves room for a quarter of them. Half
// could still be most of a block. CometBFT ends a block at the first transaction that does not fit, so each would then have one nearly to itself.
func (r *room) refused(updates, msgs []sdk.Msg) {
	limit := min(r.bytes(), sizeOf(updates)+sizeOf(msgs)/4)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.limit, r.learnt = limit, time.Now()
}

func sizeOf(msgs []sdk.Msg) (size int) {
	for _, msg := range msgs {
		size += proto.Size(msg)
	}
	return size
}
