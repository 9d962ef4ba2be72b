package catchup

import (
	"bytes"
	"sync"
	"time"

	cmttypes "github.com/cometbft/cometbft/types"
)

// Arrivals tells the end of a partition from the end of a stall, before any peer has proven anything.
//
// After either, the next block is old. But after a stall its own commit was signed a moment ago, and after a partition
// it was signed long before. Two spans of time are compared, and no two clocks, so a skewed clock changes nothing.
// The zero value is ready, and safe for concurrent use.
type Arrivals struct {
	mu        sync.Mutex
	height    int64
	arrived   time.Time // by the node's clock
	blockTime time.Time // of its last block then, by the validators' clocks
	late      time.Time
}

// Commits is a block store.
type Commits interface {
	Height() int64
	LoadBlockMeta(height int64) *cmttypes.BlockMeta
	LoadSeenCommit(height int64) *cmttypes.Commit
}

// LastLate returns when the node last got a block for which it had waited much longer than the validators took over it.
// It is to be called several times a second.
func (a *Arrivals) LastLate(v View, store Commits) time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	height := store.Height()
	if height == a.height {
		return a.late
	}
	if waited := v.Now.Sub(a.arrived); waited > quietAfter && !a.blockTime.IsZero() && !mayBeHeld(store.LoadBlockMeta(height)) {
		if commit := store.LoadSeenCommit(height); commit != nil && waited > lastSigned(commit).Sub(a.blockTime)+quietAfter {
			a.late = v.Now
		}
	}
	a.height, a.arrived, a.blockTime = height, v.Now, v.BlockTime
	return a.late
}

// mayBeHeld is true where the set changes. Every node may hold a set's last block long after it is signed, and none is behind for that.
func mayBeHeld(block *cmttypes.BlockMeta) bool {
	return block == nil || !bytes.Equal(block.Header.ValidatorsHash, block.Header.NextValidatorsHash)
}

func lastSigned(commit *cmttypes.Commit) (last time.Time) {
	for _, signature := range commit.Signatures {
		if signature.Timestamp.After(last) {
			last = signature.Timestamp
		}
	}
	return last
}
