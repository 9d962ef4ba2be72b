package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	cmtevidence "github.com/cometbft/cometbft/evidence"
	cmttypes "github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"example.org/changeover/internal/compat/comet"
)

// keptKey is there if the database has been written only through this package since it was last checked in full.
var keptKey = []byte("changeover/kept")

var noEvidenceHash = cmttypes.EvidenceList{}.Hash()

// reconcile makes the database say of each piece of evidence what the block store does.
func (p *poolDB) reconcile() (err error) {
	state, err := p.states.Load()
	if err != nil {
		return err
	}
	kept, err := p.Has(keptKey)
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
	if err := batch.WriteSync(); err != nil {
		return err
	}
	return p.weedPending()
}

// weedPending drops each pending piece that could not be added now. A stock node or an earlier release may have left any number.
func (p *poolDB) weedPending() error {
	batch := p.NewBatch()
	defer batch.Close()
	err := p.each(pending, func(key, value []byte) error {
		evidence, err := decode(value)
		if err != nil {
			return batch.Delete(key)
		}
		if has, err := p.Has(keyOf(committed, evidence)); has || err != nil || p.known.want(evidence) != nil {
			return cmp.Or(err, batch.Delete(key))
		}
		p.known.pending[string(key)] = evidence
		return nil
	})
	if err != nil {
		return err
	}
	return batch.WriteSync()
}

func (p *poolDB) each(kind byte, visit func(key, value []byte) error) error {
	rows, err := dbm.IteratePrefix(p.DB, []byte{kind})
	if err != nil {
		return err
	}
	defer rows.Close()
	for ; rows.Valid() && err == nil; rows.Next() {
		err = visit(bytes.Clone(rows.Key()), rows.Value())
	}
	return errors.Join(err, rows.Error())
}

// forgetUndone undoes the records of blocks that have been rolled back. It reports whether another binary has put other blocks in their place.
func (p *poolDB) forgetUndone(batch dbm.Batch, height int64) (replaced bool, _ error) {
	blocks, carried := p.blocks(), map[int64]map[string]bool{} // so that a block is read once, however many records name it
	err := p.each(committed, func(key, value []byte) error {
		var at gogotypes.Int64Value
		// CometBFT's own records have the height of the offence, and name no block.
		if err := at.Unmarshal(value); err != nil || at.Value <= height && bytes.HasPrefix(key[1:], fmt.Appendf(nil, "%016X/", at.Value)) {
			return err
		}
		keys, read := carried[at.Value]
		if !read {
			keys = keysIn(blocks.LoadBlock(at.Value))
			carried[at.Value] = keys
		}
		if at.Value <= height && (keys == nil || keys[string(key)]) {
			return nil
		}
		replaced = replaced || at.Value <= height
		return batch.Delete(key)
	})
	return replaced, err
}

// keysIn is nil for a block that is not held.
func keysIn(block *cmttypes.Block) map[string]bool {
	if block == nil {
		return nil
	}
	keys := map[string]bool{}
	for _, evidence := range block.Evidence.Evidence {
		keys[string(keyOf(committed, evidence))] = true
	}
	return keys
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
			if err := batch.Set(keyOf(committed, evidence), encodeHeight(height)); err != nil {
				return err
			}
		}
	}
	return nil
}
