// Package derived keeps what a node has derived from executing blocks in step with its state: its index, CometBFT's from before, and the archive's packet events.
// Its functions are for while those are not open. Each can be run again if it is interrupted.
package derived

import (
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/archive"
	"example.org/changeover/node/internal/datadir"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/txindex"
)

// TruncateAbove takes out what came of the blocks above a height. They were rolled back or executed wrongly, and once they
// have been executed again, or skipped, nothing would show that. It costs little if there is nothing above the height.
func TruncateAbove(h *home.Home, height int64) error {
	states, _, err := h.Recovery.CometStores()
	if err != nil {
		return err
	}
	return each(h, []step{
		{txindex.Name, func(db dbm.DB) error { return txindex.TruncateAbove(db, height) }},
		{txindex.KVName, func(db dbm.DB) error { return txindex.TruncateKVAbove(db, states, height) }},
		{archive.Name, func(db dbm.DB) error { return archive.TruncateAbove(db, height) }},
	})
}

// Reconcile is for a start, with the last block that has been executed. It leaves nothing above that, and nothing that is at odds with
// CometBFT's stores: a stock or earlier binary may have rolled blocks back, and executed those heights again.
func Reconcile(h *home.Home, height int64) error {
	if err := TruncateAbove(h, height); err != nil || height == 0 {
		return err
	}
	states, blocks, err := h.Recovery.LenientStores()
	if err != nil {
		return err
	}
	state, err := states.Load()
	if err != nil {
		return err
	}
	stateDB, err := h.Data.CometDB(&cmtconfig.DBContext{ID: "state", Config: h.Comet})
	if err != nil {
		return err
	}
	chain := txindex.Chain{Blocks: blocks, States: states, Executed: func() int64 { return height }}
	shown := func(at int64) comet.Execution { return comet.ExecutionAt(at, blocks, state) }
	var log, kv dbm.DB
	return each(h, []step{
		{txindex.Name, func(db dbm.DB) error {
			if uncheckable, err := txindex.IsUncheckable(db, chain, datadir.Lenient{DB: stateDB}); err != nil || !uncheckable {
				log = db
				return err
			}
			return h.Recovery.KeepUncheckedIndex()
		}},
		{txindex.KVName, func(db dbm.DB) error {
			kv = db
			return txindex.ReconcileKV(kv, log, chain)
		}},
		{txindex.Name, func(db dbm.DB) error { return txindex.Reconcile(db, kv, chain, datadir.Lenient{DB: stateDB}) }},
		{archive.Name, func(db dbm.DB) error { return archive.Reconcile(db, height, shown) }},
	})
}

// A step changes the database of that name.
type step struct {
	name   string
	change func(dbm.DB) error
}

// each passes over a database that the node does not have.
func each(h *home.Home, steps []step) error {
	for _, s := range steps {
		if !h.Data.Has(s.name + ".db") {
			continue
		}
		db, err := h.Data.CometDB(&cmtconfig.DBContext{ID: s.name, Config: h.Comet})
		if err == nil {
			err = s.change(db)
		}
		if err != nil {
			return fmt.Errorf("%s.db: %w", s.name, err)
		}
	}
	return nil
}
