package node

import (
	"sync"

	cmttypes "github.com/cometbft/cometbft/types"
)

// acceptedPerGeneration is about a minute of a very busy chain.
const acceptedPerGeneration = 100_000

// acceptedTxs remembers the latest transactions that the application took.
// Each was new at the time, so none can be in a block older than the node's index.
type acceptedTxs struct {
	mu           sync.Mutex
	newer, older txSet
}

func (a *acceptedTxs) add(tx cmttypes.Tx) {
	key := tx.Key()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.newer == nil || len(a.newer) == acceptedPerGeneration {
		a.older, a.newer = a.newer, txSet{}
	}
	a.newer[key] = true
}

func (a *acceptedTxs) has(key cmttypes.TxKey) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.newer[key] || a.older[key]
}
