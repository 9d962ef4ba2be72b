// Package failures remembers the transactions that recent blocks had, and did not run.
//
// One that failed for its fee leaves no trace in the state, and is valid again once the account is topped up. Its wallet
// has been told, and may have paid another way. So only its client may bring it back, and no peer that missed the block.
package failures

import (
	"context"
	"sync"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/mux"
	"example.org/changeover/node/internal/txindex"
)

// kept bounds each of the two generations of a [Record].
const kept = 50_000

// A Sighting is a peer's word that a transaction still waited after some block.
type Sighting struct {
	Height int64 // 0 if the peer has named none
	// Repeated is set if the peer will send it again when blocks pass it over. Only then can a mere doubt refuse it, and lose nothing.
	Repeated bool
}

// By goes by what a peer has told consensus, since CometBFT's mempool names no height in its own messages.
func By(peer p2p.Peer) Sighting {
	state, ok := peer.Get(cmttypes.PeerStateKey).(mempool.PeerState)
	if !ok || state.GetHeight() == 0 {
		return Sighting{}
	}
	info, _ := peer.NodeInfo().(p2p.DefaultNodeInfo)
	return Sighting{state.GetHeight() - 1, info.HasChannel(byte(mux.Urgent))} // as every node of ours has, and no stock one
}

// Search looks a transaction up in the node's index, and says which blocks it has searched.
type Search func(ctx context.Context, hash []byte) (*abci.TxResult, txindex.Span, error)

// Record is safe for concurrent use.
type Record struct {
	mu           sync.Mutex
	newer, older generation
}

// generation has every failure in the blocks after since, each with the last height at which it failed.
type generation struct {
	since int64
	at    map[cmttypes.TxKey]int64
}

// Open says that the record will be told of every block after a height. Only the first call counts.
func (r *Record) Open(height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.newer.at == nil {
		r.newer = generation{height, map[cmttypes.TxKey]int64{}}
		r.older = r.newer
	}
}

// Begin is called for each block, before its failures are added. Unless the record is open, nothing is known up to the first.
func (r *Record) Begin(height int64) {
	r.Open(height)
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.newer.at) >= kept {
		r.older, r.newer = r.newer, generation{height - 1, map[cmttypes.TxKey]int64{}}
	}
}

// Add notes a failure in the block that was last begun.
func (r *Record) Add(key cmttypes.TxKey, height int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newer.at[key] = height
}

// Last returns the last height at which a transaction is known to have failed, or 0.
func (r *Record) Last(key cmttypes.TxKey) int64 {
	last, _ := r.lookUp(key)
	return last
}

func (r *Record) lookUp(key cmttypes.TxKey) (last, since int64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.older.at[key], r.newer.at[key]), r.older.since
}

// MayBeAfter reports whether a later block has failed a transaction, or may have, if it will be sent again.
// Of the blocks from before the record it asks the index, unless that is nil. A stranger can have it do so at will.
func (r *Record) MayBeAfter(seen Sighting, key cmttypes.TxKey, index Search) bool {
	last, since := r.lookUp(key)
	if last > seen.Height || seen.Height >= since {
		return last > seen.Height
	} else if index == nil {
		return seen.Repeated
	}
	found, searched, err := index(context.Background(), key[:])
	if found != nil { // the index gives the first failure, which hides any later one
		return found.Height > seen.Height || seen.Repeated
	}
	return seen.Repeated && (err != nil || !covers(searched, txindex.Span{First: seen.Height + 1, Last: since}))
}
