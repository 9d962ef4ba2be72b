// Package failures remembers the transactions that recent blocks had, and did not run.
//
// One that failed for its fee leaves no trace in the state, and is valid again once the account is topped up. Its wallet
// has been told, and may have paid another way. So only its client may bring it back, and no peer that missed the block.
package failures

import (
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/node/internal/statesync/swarm"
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
	return Sighting{state.GetHeight() - 1, info.HasChannel(swarm.Channel)} // as every node of ours has, and no stock one
}

// Record has no lock.
type Record struct {
	newer, older generation
}

// generation has every failure in the blocks after since, each with the last height at which it failed.
type generation struct {
	since int64
	at    map[cmttypes.TxKey]int64
}

// Open says that the record will be told of every block after a height. Only the first call counts.
func (r *Record) Open(height int64) {
	if r.newer.at == nil {
		r.newer = generation{height, map[cmttypes.TxKey]int64{}}
		r.older = r.newer
	}
}

// Begin is called for each block, before its failures are added. Unless the record is open, nothing is known up to the first.
func (r *Record) Begin(height int64) {
	if r.Open(height); len(r.newer.at) >= kept {
		r.older, r.newer = r.newer, generation{height - 1, map[cmttypes.TxKey]int64{}}
	}
}

// Add notes a failure in the block that was last begun.
func (r *Record) Add(key cmttypes.TxKey, height int64) { r.newer.at[key] = height }

// Last returns the last height at which a transaction is known to have failed, or 0.
func (r *Record) Last(key cmttypes.TxKey) int64 { return max(r.older.at[key], r.newer.at[key]) }

// MayBeAfter reports whether a later block has failed a transaction, or may have, if it will be sent again.
func (r *Record) MayBeAfter(seen Sighting, key cmttypes.TxKey) bool {
	return r.Last(key) > seen.Height || seen.Repeated && seen.Height < r.older.since
}
