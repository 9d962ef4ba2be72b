package daemon

import (
	"sync"

	cmtconfig "github.com/cometbft/cometbft/config"
)

// The room is for so many heartbeats, which is several from each validator of two large sets, or else a fifth of the mempool.
const heartbeatsOfRoom, heartbeatBytes, mostShare = 500, 1000, 5

// A room is the last part of CometBFT's mempool, which is kept for heartbeats. It is kept even with no plan, since
// the mempool may fill before one with what no proposer takes, and nothing would then make room.
//
// It knows what the mempool holds by counting, since CometBFT shows it all again after each block. With recheck off it counts too few, and keeps no room.
type room struct {
	most size // for other transactions; zero if the mempool is not CometBFT's usual one

	mu   sync.Mutex
	held size
}

type size struct{ txs, bytes int64 }

func newRoom(config *cmtconfig.MempoolConfig) *room {
	if config.Type != cmtconfig.MempoolTypeFlood {
		return &room{}
	}
	txs, bytes := int64(config.Size), config.MaxTxsBytes
	return &room{most: size{txs - min(heartbeatsOfRoom, txs/mostShare), bytes - min(heartbeatsOfRoom*heartbeatBytes, bytes/mostShare)}}
}

func (r *room) admits(tx []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fits := r.held.txs < r.most.txs && r.held.bytes+int64(len(tx)) <= r.most.bytes
	return r.most == size{} || fits || r.held.txs == 0
}

func (r *room) count(tx []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = size{r.held.txs + 1, r.held.bytes + int64(len(tx))}
}

// recount comes after a commit.
func (r *room) recount() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held = size{}
}
