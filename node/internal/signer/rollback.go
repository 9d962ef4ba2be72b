package signer

import (
	"fmt"

	cmtcfg "github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// BeforeRollback does for a stopped node what its guard would do at a start, before the only copy of its last block is removed:
// see [prevotedFolder.keepLast]. The key is known by its sign state, since a remote signer cannot be asked.
// One that has had no guard has left none, and may have any key.
func BeforeRollback(cfg *cmtcfg.Config) error {
	blockDB, err := cmtcfg.DefaultDBProvider(&cmtcfg.DBContext{ID: "blockstore", Config: cfg})
	if err != nil {
		return err
	}
	defer blockDB.Close()
	stateDB, err := cmtcfg.DefaultDBProvider(&cmtcfg.DBContext{ID: "state", Config: cfg})
	if err != nil {
		return err
	}
	defer stateDB.Close()

	return keepSignedBlock(cfg, comet.NewBlockStore(blockDB), comet.NewStateStore(stateDB, comet.StateStoreOptions{}))
}

func keepSignedBlock(cfg *cmtcfg.Config, blocks *comet.BlockStore, states comet.StateStore) (err error) {
	defer func() { // CometBFT panics at damage, which may be the very reason for the rollback
		if damage := recover(); damage != nil {
			err = fmt.Errorf("%v", damage)
		}
	}()
	last := blocks.LoadBlockMeta(blocks.Height())
	if last == nil {
		return nil
	}
	state, err := states.Load() // at damage CometBFT exits, so this reads no record that the rollback can do without
	if err != nil {
		return err
	}
	set := state.LastValidators
	if last.Header.Height > state.LastBlockHeight { // it was never executed
		set = state.Validators
	}
	ours := func(voter types.Address) bool {
		_, validator := set.GetByAddress(voter)
		if validator == nil {
			return false
		}
		signed, err := readSignState(cfg.PrivValidatorStateFile(), last.Header.ChainID, validator.PubKey)
		return err == nil && signed.Signature != nil && signed.At.Height >= last.Header.Height // one that an operator wrote fits any key
	}
	if adopting(cfg) {
		ours = func(types.Address) bool { return true }
	}
	folder := prevotedFolderBeside(backupFileOf(cfg))
	folder.keepLast(&chain{blocks: blocks}, ours)
	return nil
}
