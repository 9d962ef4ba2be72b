package recovery

import (
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// Bootstrap tells CometBFT where a fetched state stands in the chain. That is on the disk when it returns.
func (r *Recovery) Bootstrap(state comet.State, commit *types.Commit) error {
	stateDB, blockDB, err := r.cometDBs(r.data.CometDB)
	if err != nil {
		return err
	}
	return bootstrap(stateDB, blockDB, state, commit)
}

func bootstrap(stateDB, blockDB dbm.DB, state comet.State, commit *types.Commit) error {
	if err := comet.NewStateStore(stateDB, comet.StateStoreOptions{}).Bootstrap(state); err != nil {
		return err
	}
	return comet.NewBlockStore(syncing{blockDB}).SaveSeenCommit(state.LastBlockHeight, commit)
}

// syncing syncs every write. CometBFT leaves that of a commit to the next block, and cannot start without it.
type syncing struct{ dbm.DB }

func (s syncing) Set(key, value []byte) error { return s.SetSync(key, value) }
