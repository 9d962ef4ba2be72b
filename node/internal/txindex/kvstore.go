package txindex

import (
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/home"
)

// The names of the two indexes' databases.
const (
	KVName   = "tx_index"
	FastName = "index"
)

// KVStore is the database of CometBFT's kv index, which CometBFT writes and a [KV] completes.
type KVStore struct {
	home    *home.Home
	written News
}

// NewKVStore opens nothing yet.
func NewKVStore(h *home.Home) *KVStore { return &KVStore{home: h} }

// Databases is the node's provider of databases, as CometBFT is to be given it.
func (s *KVStore) Databases(which *cmtconfig.DBContext) (dbm.DB, error) {
	db, err := s.home.Data.CometDB(which)
	if err != nil || which.ID != KVName {
		return db, err
	}
	return resultsDB{db, &s.written}, nil
}

// Open is called once CometBFT is built, and before it starts.
func (s *KVStore) Open(chain Chain) (Index, error) {
	h := s.home
	txs, events, err := comet.IndexerFromConfig(h.Comet, s.Databases, h.Genesis.ChainID)
	if err != nil {
		return nil, err
	}
	txs.SetLogger(h.CometLog.With("module", "txindex"))
	events.SetLogger(h.CometLog.With("module", "txindex"))
	db, err := h.Data.CometDB(&cmtconfig.DBContext{ID: KVName, Config: h.Comet})
	if err != nil {
		return nil, err
	}
	return openKV(db, txs, events, chain, &s.written)
}

// News wakes all who wait for it. The zero value is ready for use.
type News struct {
	mu   sync.Mutex
	next chan struct{}
}

// Next is closed by the next call of Tell.
func (n *News) Next() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.next == nil {
		n.next = make(chan struct{})
	}
	return n.next
}

// Tell never blocks.
func (n *News) Tell() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.next != nil {
		close(n.next)
		n.next = nil
	}
}
