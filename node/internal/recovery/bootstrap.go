package recovery

import (
	dbm "github.com/cometbft/cometbft-db"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"
)

// Bootstrap tells CometBFT where a fetched state stands in the chain. That is on the disk when it returns.
func (r *Recovery) Bootstrap(state sm.State, commit *types.Commit) error {
	stateDB, blockDB, err := r.cometDBs(r.data.CometDB)
	if err != nil {
		return err
	}
	return bootstrap(stateDB, blockDB, state, commit)
}

func bootstrap(stateDB, blockDB dbm.DB, state sm.State, commit *types.Commit) error {
	if err := sm.NewStore(stateDB, sm.StoreOptions{}).Bootstrap(state); err != nil {
		return err
	}
	return store.NewBlockStore(syncing{blockDB}).SaveSeenCommit(state.LastBlockHeight, commit)
}

// syncing syncs every write. CometBFT leaves that of a commit to the next block, and cannot start without it.
type syncing struct{ dbm.DB }

func (s syncing) Set(key, value []byte) error { return s.SetSync(key, value) }
