package multistore

import (
	"bytes"
	"sync"

	"cosmossdk.io/store/types"
)

// warmBatch is enough keys to be worth a goroutine.
const warmBatch = 512

// warming is a block's cache of one tree. While the block executes on one core, it has another read and hash the chunks
// that the block's writes will touch. That is half of the work of writing them, which cannot begin until the block has ended.
type warming struct {
	types.CacheKVStore
	warm func(keys [][]byte)

	mu   sync.Mutex
	keys [][]byte
}

func (w *warming) Set(key, value []byte) {
	w.CacheKVStore.Set(key, value)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.keys = append(w.keys, bytes.Clone(key)); len(w.keys) == warmBatch {
		go w.warm(w.keys)
		w.keys = make([][]byte, 0, warmBatch)
	}
}

// warm does nothing before the first commit, or for a store that is not a tree.
func (s *Store) warm(name string, keys [][]byte) {
	if view, err := s.db.View(s.db.Latest().Version); err == nil && view.Tree(name) != nil {
		view.Tree(name).Warm(keys)
	}
}
