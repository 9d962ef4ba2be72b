// Package evidence keeps CometBFT's evidence pool the same on every node, whatever the node has been through.
//
// Whether a block is valid depends on the pool, which is no part of the signed state: a block may not
// carry evidence that an earlier one did. CometBFT's own pool goes wrong in four ways.
//
//   - A block that is replayed after a crash is never shown to it, so its evidence stays pending.
//   - Its writes are not synced, so a power cut can undo them.
//   - It is not told of a rollback, so it refuses the block that was taken away when that comes again.
//   - Without the header of an offence, as after a state sync, it calls the block invalid, and consensus panics.
//
// CometBFT builds the pool itself, so all four are mended underneath it, in its database. That relies on the
// format of its keys, to which the tests hold it.
package evidence

import (
	"fmt"
	"sync"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmtconfig "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// The pool's keys are one of these bytes, the height of the offence, and the evidence's hash.
const (
	committed byte = 0
	pending   byte = 1
)

func keyOf(kind byte, evidence cmttypes.Evidence) []byte {
	return fmt.Appendf([]byte{kind}, "%016X/%X", evidence.Height(), evidence.Hash())
}

// offenceOf returns the height in a key of the given kind.
func offenceOf(kind byte, key []byte) (height int64, ok bool) {
	if len(key) == 0 || key[0] != kind {
		return 0, false
	}
	_, err := fmt.Sscanf(string(key[1:]), "%X/", &height)
	return height, err == nil
}

// poolDB is the pool's database.
type poolDB struct {
	dbm.DB
	blockDB dbm.DB
	states  comet.StateStore
	log     log.Logger

	mu sync.Mutex
	// unjudged is the highest offence that was let through for want of its header, since the last proposal.
	unjudged int64
}

// Wrap returns the application and the databases to give to CometBFT.
func Wrap(app abci.Application, open cmtconfig.DBProvider, logger log.Logger) (abci.Application, cmtconfig.DBProvider) {
	pool := &poolDB{log: logger}
	return abstainer{app, pool}, func(ctx *cmtconfig.DBContext) (dbm.DB, error) {
		db, err := open(ctx)
		if err != nil {
			return nil, err
		}
		switch ctx.ID {
		case "blockstore":
			pool.blockDB = db
		case "state":
			pool.states = comet.NewStateStore(db, comet.StateStoreOptions{})
		case "evidence": // CometBFT opens it once it has replayed blocks, and before it reads anything from it.
			pool.DB = db
			return pool, pool.reconcile()
		}
		return db, nil
	}
}

// blocks returns the block store as it now is. Each one keeps its own idea of the height.
func (p *poolDB) blocks() *comet.BlockStore { return comet.NewBlockStore(p.blockDB) }
