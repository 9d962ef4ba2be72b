package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	cmtevidence "github.com/cometbft/cometbft/evidence"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
)

// keptKey is there if the database has been written only through this package since it was last checked in full.
var keptKey = []byte("changeover/kept")

var noEvidenceHash = cmttypes.EvidenceList{}.Hash()

// Set makes the record of committed evidence durable. CometBFT writes it after the block and
// before the state, so a crash or a power cut can cost only the record of the last block.
//
// It also notes the height of that block, where CometBFT puts that of the offence and never reads it.
func (p *poolDB) Set(key, value []byte) error {
	if _, ok := offenceOf(committed, key); ok {
		return p.SetSync(key, encodeHeight(p.blocks().Height()))
	}
	return p.DB.Set(key, value)
}

// reconcile makes the database say of each piece of evidence what the block store does.
func (p *poolDB) reconcile() (err error) {
	state, err := p.states.Load()
	if err != nil {
		return err
	}
	kept, err := p.DB.Has(keptKey)
	if err != nil {
		return err
	}
	lowest := state.LastBlockHeight
	if !kept { // it is a stock node's, or was lost
		lowest = 0
	}
	batch := p.NewBatch()
	defer batch.Close()
	replaced, err := p.forgetUndone(batch, state.LastBlockHeight)
	if replaced { // a later block may have the same evidence
		lowest = 0
	}
	if err := errors.Join(err, p.recall(batch, state, lowest), batch.Set(keptKey, []byte{1})); err != nil {
		return fmt.Errorf("reconcile the evidence pool with the block store: %w", err)
	}
	return batch.WriteSync()
}

// forgetUndone undoes the records of blocks that have been rolled back. It reports whether another binary has put other blocks in their place.
func (p *poolDB) forgetUndone(batch dbm.Batch, height int64) (replaced bool, _ error) {
	records, err := dbm.IteratePrefix(p.DB, []byte{committed})
	if err != nil {
		return false, err
	}
	defer records.Close()
	for blocks := p.blocks(); records.Valid() && err == nil; records.Next() {
		var carriedAt gogotypes.Int64Value
		if err = carriedAt.Unmarshal(records.Value()); err == nil && (carriedAt.Value > height || lacks(blocks, carriedAt.Value, records.Key())) {
			err, replaced = batch.Delete(bytes.Clone(records.Key())), replaced || carriedAt.Value <= height
		}
	}
	return replaced, errors.Join(err, records.Error())
}

// lacks is true if the block that a record names is held, and does not have that evidence. CometBFT's own records name no block.
func lacks(blocks *comet.BlockStore, height int64, key []byte) bool {
	if offence, _ := offenceOf(committed, key); offence == height {
		return false
	}
	block := blocks.LoadBlock(height)
	return block != nil && !slices.ContainsFunc(block.Evidence.Evidence, func(e cmttypes.Evidence) bool { return bytes.Equal(keyOf(committed, e), key) })
}

// recall records the evidence of the blocks down to lowest, as far as it has not expired.
func (p *poolDB) recall(batch dbm.Batch, state comet.State, lowest int64) error {
	blocks := p.blocks()
	for height := state.LastBlockHeight; height >= max(lowest, blocks.Base(), 1); height-- {
		meta := blocks.LoadBlockMeta(height)
		if meta == nil || cmtevidence.IsEvidenceExpired(state.LastBlockHeight, state.LastBlockTime, height, meta.Header.Time, state.ConsensusParams.Evidence) {
			break
		}
		if bytes.Equal(meta.Header.EvidenceHash, noEvidenceHash) {
			continue
		}
		block := blocks.LoadBlock(height)
		if block == nil { // it is the archive's header of a block from before the node joined
			break
		}
		for _, evidence := range block.Evidence.Evidence {
			if err := errors.Join(batch.Delete(keyOf(pending, evidence)), batch.Set(keyOf(committed, evidence), encodeHeight(height))); err != nil {
				return err
			}
		}
	}
	return nil
}

func encodeHeight(height int64) []byte {
	encoded, _ := (&gogotypes.Int64Value{Value: height}).Marshal() // it cannot fail
	return encoded
}
