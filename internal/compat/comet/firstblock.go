package comet

import (
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/config"
)

// ResumeFirstBlock is for a node that was killed in the first block of a chain whose initial_height is above 1. CometBFT's
// handshake replays a stored block only if the state is one below it, and takes the state of the genesis file to be at 0.
// So until that block has been applied, the state reads as being one below. Nothing false is written.
//
// The node opens its block store first.
func ResumeFirstBlock(databases config.DBProvider) config.DBProvider {
	var stored int64
	return func(wanted *config.DBContext) (dbm.DB, error) {
		db, err := databases(wanted)
		if err == nil && wanted.ID == "blockstore" {
			stored = LoadBlockStoreState(db).Height
		}
		if err != nil || wanted.ID != "state" || stored <= 1 {
			return db, err
		}
		state, err := NewStateStore(db, StateStoreOptions{}).Load()
		if err != nil || state.LastBlockHeight > 0 || state.InitialHeight != stored {
			return db, err
		}
		return beforeFirstBlock{db}, nil
	}
}

type beforeFirstBlock struct{ dbm.DB }

func (b beforeFirstBlock) Get(key []byte) ([]byte, error) {
	record, err := b.DB.Get(key)
	if err != nil || string(key) != stateKey {
		return record, err
	}
	state, err := NewStateStore(oneRecord{b.DB, record}, StateStoreOptions{}).Load()
	if err != nil || state.LastBlockHeight > 0 {
		return record, err
	}
	state.LastBlockHeight, state.LastValidators = state.InitialHeight-1, state.Validators // which the first block does not use
	return state.Bytes(), nil
}
