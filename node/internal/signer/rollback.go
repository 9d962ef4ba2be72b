package signer

import (
	"fmt"

	cmtcfg "github.com/cometbft/cometbft/config"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/store"
)

// BeforeRollback does for a stopped node what its guard would do at a start, before the only copy of its last block is removed:
// see [prevotedFolder.keepLast]. The key is known by its sign state, since a remote signer cannot be asked.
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

	return keepSignedBlock(cfg, store.NewBlockStore(blockDB), sm.NewStore(stateDB, sm.StoreOptions{}))
}

func keepSignedBlock(cfg *cmtcfg.Config, blocks *store.BlockStore, states sm.Store) (err error) {
	defer func() { // CometBFT panics at damage, which may be the very reason for the rollback
		if damage := recover(); damage != nil {
			err = fmt.Errorf("%v", damage)
		}
	}()
	last := blocks.LoadBlockMeta(blocks.Height())
	if last == nil {
		return nil
	}
	set, err := states.LoadValidators(last.Header.Height)
	if err != nil {
		return err
	}
	for _, validator := range set.Validators {
		signed, err := readSignState(cfg.PrivValidatorStateFile(), last.Header.ChainID, validator.PubKey)
		if err == nil && signed.Signature != nil && signed.At.Height >= last.Header.Height { // one that an operator wrote fits any key
			folder := prevotedFolderBeside(backupFileOf(cfg))
			folder.keepLast(&chain{self: validator.Address, blocks: blocks})
		}
	}
	return nil
}
