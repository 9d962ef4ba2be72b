package recovery

import (
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/datadir"
)

// CheckData locks the data, and sets aside what is damaged. It comes before any database is opened.
func (r *Recovery) CheckData(appBackend string) error {
	if err := r.data.Lock(); err != nil {
		return err
	}
	if err := r.data.NoteDisks(); err != nil {
		return err
	}
	levelDB := r.config.DBBackend == string(dbm.GoLevelDBBackend) && appBackend == string(dbm.GoLevelDBBackend)
	if !levelDB {
		r.log.Error("Only goleveldb is checked for damage, and this node uses another database")
	}
	findings, err := r.data.Repair(levelDB)
	r.tell(findings)
	return err
}

// DropSetAside is [datadir.Data.DropSetAside], and says what was kept instead.
func (r *Recovery) DropSetAside(except ...string) error {
	err := r.data.DropSetAside(except...)
	r.tell(r.data.NewlyKept())
	return err
}

// KeepUncheckedIndex is [datadir.Data.KeepUncheckedIndex], and says so.
func (r *Recovery) KeepUncheckedIndex() error {
	err := r.data.KeepUncheckedIndex()
	r.tell(r.data.NewlyKept())
	return err
}

func (r *Recovery) tell(findings []datadir.Finding) {
	for _, finding := range findings {
		if finding.Remedy == datadir.RemedyKeep {
			r.log.Error("The node keeps this until you delete it", "folder", finding.Entry, "why", finding.Err)
			continue
		}
		r.log.Error("The node's data is damaged", "where", finding.Entry, "why", finding.Err, "remedy", finding.Remedy)
	}
}

// OnDamage is called by whichever goroutine met damaged data. It never returns,
// so that nothing is signed or answered on the strength of a failed read.
func (r *Recovery) OnDamage(err error) {
	r.log.Error("The node's data is damaged", "why", err, "remedy", datadir.Remedy(err))
	if datadir.Remedy(err) == datadir.RemedyRefetch {
		r.condemn(r.data.Damaged, "damaged data")
	} else {
		r.Restart("damaged data")
	}
	select {}
}

// Refetch starts the node again as one that has yet to join.
func (r *Recovery) Refetch(reason string) { r.condemn(r.data.MarkUnusable, reason) }

func (r *Recovery) condemn(mark func() error, reason string) {
	if err := r.data.CheckMovable(); err != nil {
		r.quit(fmt.Errorf("%s: %w", reason, err))
		return
	}
	if err := mark(); err != nil {
		r.log.Error("Cannot mark the data to be set aside", "err", err)
	}
	r.Restart(reason)
}

// CometStores opens CometBFT's own stores. The node gets the same databases later.
func (r *Recovery) CometStores() (comet.StateStore, *comet.BlockStore, error) {
	return r.cometStores(r.openUnlessSetAside)
}

// LenientStores are the same, as [datadir.Lenient]. A node that nobody could mend must not give up its data for a block that it does not need.
func (r *Recovery) LenientStores() (comet.StateStore, *comet.BlockStore, error) {
	return r.cometStores(func(ctx *cmtconfig.DBContext) (dbm.DB, error) {
		db, err := r.openUnlessSetAside(ctx)
		return datadir.Lenient{DB: db}, err
	})
}

func (r *Recovery) cometStores(open cmtconfig.DBProvider) (comet.StateStore, *comet.BlockStore, error) {
	stateDB, blockDB, err := r.cometDBs(open)
	if err != nil {
		return nil, nil, err
	}
	options := comet.StateStoreOptions{DiscardABCIResponses: r.config.Storage.DiscardABCIResponses}
	return comet.NewStateStore(stateDB, options), comet.NewBlockStore(blockDB), nil
}

func (r *Recovery) cometDBs(open cmtconfig.DBProvider) (state, blocks dbm.DB, err error) {
	if state, err = open(&cmtconfig.DBContext{ID: "state", Config: r.config}); err != nil {
		return nil, nil, err
	}
	blocks, err = open(&cmtconfig.DBContext{ID: "blockstore", Config: r.config})
	return state, blocks, err
}

// openUnlessSetAside makes no empty database for a node that waits for a state. A backup that was unpacked over one would pass for the node's own.
func (r *Recovery) openUnlessSetAside(ctx *cmtconfig.DBContext) (dbm.DB, error) {
	if entry := ctx.ID + ".db"; r.data.IsUnusable() && r.data.HasSetAside(entry) {
		return dbm.NewMemDB(), nil
	}
	return r.data.CometDB(ctx)
}

// Reconcile makes sure that CometBFT can start from what is on the disk.
func (r *Recovery) Reconcile(firstHeight, appHeight int64) error {
	states, blocks, err := r.CometStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	found := heights{
		first: firstHeight, app: appHeight, state: state.LastBlockHeight,
		base: blocks.Base(), blocks: blocks.Height(),
	}
	if !found.consistent() {
		r.OnDamage(fmt.Errorf("the databases are from different moments: %+v", found))
	}
	if found.blocks > 0 {
		r.checkNeededBlocks(found, blocks)
		if found.app > found.state {
			return r.recallResults(states, found.app)
		}
		return nil
	}
	if found.state > 0 && blocks.LoadSeenCommit(found.state) == nil {
		r.OnDamage(fmt.Errorf("the block store lacks the commit of height %d, where the state is", found.state))
	}
	// CometBFT forgets this on its first start, and panics on the next if it has stored no block by then.
	return states.SetOfflineStateSyncHeight(found.state)
}

// checkNeededBlocks looks for those that CometBFT is about to replay, and for the last commit. It panics if one is absent.
func (r *Recovery) checkNeededBlocks(found heights, blocks *comet.BlockStore) {
	for height := max(min(found.app, found.state)+1, found.base); height <= found.blocks; height++ {
		if blocks.LoadBlock(height) == nil {
			r.OnDamage(fmt.Errorf("the block store lacks block %d, which is to be executed", height))
		}
	}
	if found.state > 0 && blocks.LoadSeenCommit(found.state) == nil && blocks.LoadBlockCommit(found.state) == nil {
		r.OnDamage(fmt.Errorf("the block store lacks the commit of height %d, where the state is", found.state))
	}
}

// heights is how far each of a node's databases has come.
type heights struct {
	first        int64 // the chain's first block
	app, state   int64
	base, blocks int64 // the block store's lowest and highest
}

// consistent reports whether a crash could have left these heights. A block is
// stored, then the application commits it, and then CometBFT saves its state.
func (h heights) consistent() bool {
	after := func(height int64) int64 { return max(height+1, h.first) }
	if h.blocks == 0 {
		return h.app == h.state
	}
	if h.base > h.blocks { // as a rollback of every block leaves it. Peers hang up on a node that says so.
		return false
	}
	return (h.blocks == h.state || h.blocks == after(h.state)) && h.app <= h.blocks && after(h.app) >= h.base
}

// recallResults lets CometBFT catch its state up with the application's last block. For that it reads only its second copy of the results that
// were saved last. A node that keeps results writes none, and one may be of a later block if a rollback was cut short.
func (r *Recovery) recallResults(states comet.StateStore, height int64) error {
	if _, err := states.LoadLastFinalizeBlockResponse(height); err == nil {
		return nil
	}
	db, _, err := r.cometDBs(r.openUnlessSetAside)
	if err != nil {
		return err
	}
	if copied, err := db.Has([]byte(comet.LastResultsKey)); err != nil {
		return err
	} else if !copied { // so the last process kept results, whatever config.toml says now
		states = comet.NewStateStore(db, comet.StateStoreOptions{})
	}
	if results, err := states.LoadFinalizeBlockResponse(height); err == nil {
		return states.SaveFinalizeBlockResponse(height, results)
	}
	return nil // CometBFT says what it lacks
}
