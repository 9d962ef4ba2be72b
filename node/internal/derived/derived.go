// Package derived keeps what a node has derived from executing blocks in step with its state: its index, CometBFT's from before, and the archive's packet events.
// Its functions are for while those are not open. Each can be run again if it is interrupted.
package derived

import (
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtconfig "github.com/cometbft/cometbft/config"

	"example.org/changeover/node/internal/archive"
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
