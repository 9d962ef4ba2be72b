// Package failures remembers the transactions that recent blocks had, and did not run.
//
// One that failed for its fee leaves no trace in the state, and is valid again once the account is topped up. Its wallet
// has been told, and may have paid another way. So only its client may bring it back, and no peer that missed the block.
package failures

import (
	"github.com/cometbft/cometbft/mempool"
	"github.com/cometbft/cometbft/p2p"
	cmttypes "github.com/cometbft/cometbft/types"
)

// kept bounds each of the two generations of a [Record].
const kept = 50_000

// Unsaid stands for the height of a peer that has named none.
const Unsaid int64 = -1

// HeightOf returns the last block that a peer has told consensus it has. CometBFT's mempool names none in its own messages.
func HeightOf(peer p2p.Peer) int64 {
	if state, ok := peer.Get(cmttypes.PeerStateKey).(mempool.PeerState); ok && state.GetHeight() > 0 {
		return state.GetHeight() - 1
	}
	return Unsaid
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

// Begin is called for each block, before its failures are added. Nothing is known of those before the first.
func (r *Record) Begin(height int64) {
	if r.newer.at == nil {
		r.newer = generation{height, map[cmttypes.TxKey]int64{}}
		r.older = r.newer
	} else if len(r.newer.at) >= kept {
		r.older, r.newer = r.newer, generation{height - 1, map[cmttypes.TxKey]int64{}}
	}
}

// Add notes a failure in the block that was last begun.
func (r *Record) Add(key cmttypes.TxKey, height int64) { r.newer.at[key] = height }

// Last returns the last height at which a transaction is known to have failed, or 0.
func (r *Record) Last(key cmttypes.TxKey) int64 { return max(r.older.at[key], r.newer.at[key]) }

// MayBeAfter reports whether a block after some height has failed a transaction, for all that is known.
// After [Unsaid] only a known failure counts, or nothing could be taken from such a peer.
func (r *Record) MayBeAfter(height int64, key cmttypes.TxKey) bool {
	if height == Unsaid {
		return r.Last(key) > 0
	}
	return height < r.older.since || r.Last(key) > height
}
