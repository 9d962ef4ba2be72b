// Package evidence keeps CometBFT's evidence pool the same on every node, whatever the node has been through, and keeps it small.
//
// Whether a block is valid depends on the pool, which is no part of the signed state: a block may not
// carry evidence that an earlier one did. CometBFT's own pool goes wrong in these ways.
//
//   - A piece stays pending if its block is replayed after a crash, or if a peer sends it while that block is committed.
//   - Its writes are not synced, so a power cut can undo them.
//   - It is not told of a rollback, so it refuses the block that was taken away when that comes again.
//   - It may keep a piece that has expired, and takes whatever is pending for valid.
//   - Without the header of an offence, as after a state sync, it calls the block invalid, and consensus panics.
//   - No signature covers all of a piece, so anyone can make any number from one, and it keeps them all.
//
// CometBFT builds the pool itself, so these are mended around it and underneath it, in its database. That relies on the
// format of its keys, to which the tests hold it.
package evidence

import (
	"fmt"
	"slices"
	"sync/atomic"

	dbm "github.com/cometbft/cometbft-db"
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

// Pool stands for CometBFT's, to the block executor, the RPC and peers.
type Pool struct {
	comet.EvidencePool // which the caller sets, once CometBFT has built it
	db                 *poolDB
	log                log.Logger
	// objection is why the node should not vote for the block that was checked last.
	objection atomic.Pointer[error]
}

// Open returns the pool, and the databases to give to CometBFT.
func Open(open cmtconfig.DBProvider, logger log.Logger) (*Pool, cmtconfig.DBProvider) {
	pool := &Pool{db: &poolDB{known: newOffences()}, log: logger}
	return pool, func(ctx *cmtconfig.DBContext) (dbm.DB, error) {
		db, err := open(ctx)
		if err != nil {
			return nil, err
		}
		switch ctx.ID {
		case "blockstore":
			pool.db.blockDB = db
		case "state":
			pool.db.states = comet.NewStateStore(db, comet.StateStoreOptions{})
		case "evidence": // CometBFT opens it once it has replayed blocks, and before it reads anything from it.
			pool.db.DB = db
			return pool.db, pool.db.reconcile()
		}
		return db, nil
	}
}

// Update records a block's evidence before CometBFT's pool looks for it among the pending, so none can slip in behind.
func (p *Pool) Update(state comet.State, list cmttypes.EvidenceList) {
	if len(list) > 0 {
		if err := p.db.record(state.LastBlockHeight, list); err != nil {
			panic(fmt.Errorf("record the evidence of block %d: %w", state.LastBlockHeight, err)) // the next start recalls it
		}
	}
	p.EvidencePool.Update(state, slices.Concat(list, p.db.spent())) // which is the one way to have it drop a piece
}
