package history

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/cosmos/cosmos-sdk/server"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/recovery"
)

// Shelf is the databases that a node had before it fetched a newer state. Each such time
// has a folder, which is named for a height that none of its blocks is above.
type Shelf struct {
	header  func(height int64) *cmttypes.Header
	chainID string
	first   int64 // the chain's first block
	data    *datadir.Data
	keep    Retention
	log     log.Logger

	recovery *recovery.Recovery

	mu      sync.RWMutex
	folders []*folder
}

type folder struct {
	name    string
	height  int64
	empty   bool // of blocks and of states, as a node leaves it that joins for the first time
	foreign bool // its blocks are a former chain's: they are neither served nor deleted
	dbs     []dbm.DB
	blocks  *comet.BlockStore // nil if it cannot be opened: the files are kept all the same
	states  comet.StateStore
}

// Entries are those of the data directory that may hold what is to be kept.
func (r Retention) Entries() []string {
	if r.Versions.Long() {
		return []string{datadir.Blocks, datadir.Results, datadir.Application, datadir.Chunked}
	}
	return []string{datadir.Blocks, datadir.Results}
}

// Open shelves what the node has set aside, and opens the shelf. height is no lower than any that the node has had.
// header gives one that is known to be the chain's, or nil.
func Open(h *home.Home, height int64, header func(height int64) *cmttypes.Header) (*Shelf, error) {
	data, keep, logger := h.Data, RetentionOf(h), h.CometLog.With("module", "history")
	backend, appBackend := dbm.BackendType(h.Comet.DBBackend), server.GetAppDBBackend(h.ServerCtx.Viper)
	chain := lineage{h.Genesis.ChainID, h.Genesis.InitialHeight, h.GenesisIsUnverified, height}
	err := datadir.ErrShelfTaken // as it is if the node is mended twice below one anchor
	for ; errors.Is(err, datadir.ErrShelfTaken); height++ {
		err = data.Shelve(strconv.FormatInt(height, 10), keep.Entries())
	}
	if err != nil {
		return nil, err
	}
	names, err := data.Shelves()
	if err != nil {
		return nil, err
	}
	s := &Shelf{header: header, chainID: h.Genesis.ChainID, first: h.Genesis.InitialHeight, data: data, keep: keep, log: logger, recovery: h.Recovery}
	for _, name := range names {
		f := &folder{name: name}
		if f.height, err = strconv.ParseInt(name, 10, 64); err != nil {
			continue // the operator's own
		}
		if err := f.open(data, backend, chain); err != nil {
			logger.Error("Keeping former data that cannot all be served", "folder", data.Path(datadir.History, name), "err", err)
		}
		if f.foreign {
			logger.Info("Keeping the blocks of a former chain, which are not served: move or delete them", "folder", data.Path(datadir.History, name, datadir.Blocks))
		}
		f.empty = f.blocks != nil && f.blocks.Height() == 0 && !data.ShelfHasState(name, appBackend)
		s.folders = append(s.folders, f)
	}
	return s, nil
}

func (f *folder) open(data *datadir.Data, backend dbm.BackendType, chain lineage) (err error) {
	defer func() {
		if cause := recover(); cause != nil { // it is how CometBFT's stores report a failed read
			err = fmt.Errorf("%v", cause)
		}
	}()
	blockDB, err := f.openDB(data.Path(datadir.History, f.name, datadir.Blocks), backend)
	if err != nil {
		return err
	}
	f.blocks = comet.NewBlockStore(blockDB)
	f.height = max(f.height, f.blocks.Height())
	stateDB, err := f.openDB(data.Path(datadir.History, f.name, datadir.Results), backend)
	if err != nil {
		stateDB = dbm.NewMemDB() // the blocks are served without their results
	}
	f.states = comet.NewStateStore(stateDB, comet.StateStoreOptions{})
	if lowest := f.blocks.LoadBaseMeta(); lowest != nil {
		own, unclaimed := chain.claim(data.Path(datadir.History, f.name, datadir.Blocks), &lowest.Header)
		f.foreign, err = !own, errors.Join(err, unclaimed)
	}
	return err
}

func (f *folder) openDB(path string, backend dbm.BackendType) (dbm.DB, error) {
	db, err := datadir.OpenShelved(path, backend)
	if err == nil {
		f.dbs = append(f.dbs, db)
	}
	return db, err
}

func (f *folder) close() {
	for _, db := range f.dbs {
		_ = db.Close() // nothing was written
	}
}

// Close closes the databases.
func (s *Shelf) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, f := range s.folders {
		f.close()
	}
	s.folders = nil
}

// Prune deletes the folders that hold nothing that is still to be kept. live is what the node's own block store has,
// and hasState says which versions its own state has: a backup may have brought every block, and few of those.
func (s *Shelf) Prune(live Span, first int64, hasState func(height int64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.folders = slices.DeleteFunc(s.folders, func(f *folder) bool {
		replayed := live.Base <= first && live.Height >= f.height && live.Height > 0
		blocksWanted := s.keep.Blocks.covers(f.height, live.Height)
		statesWanted := s.keep.Versions.Long() && s.keep.Versions.covers(f.height, live.Height)
		if f.foreign || !f.empty && (blocksWanted && !replayed || statesWanted && (!replayed || !hasState(s.keep.Versions.oldest(first, live.Height)))) {
			return false
		}
		f.close()
		if err := s.data.DropShelf(f.name); err != nil {
			s.log.Error("Cannot delete former data", "folder", s.data.Path(datadir.History, f.name), "err", err)
		}
		return true
	})
}
