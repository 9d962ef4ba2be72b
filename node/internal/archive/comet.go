package archive

import (
	"bytes"
	"errors"
	"fmt"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmt "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// cometStores reads CometBFT's own databases. Its node cannot be asked for them, because it
// replays blocks while it is still being constructed.
type cometStores struct {
	blockDB dbm.DB
	blocks  *comet.BlockStore // its Base and Height are stale; only what is loaded by height counts
	states  comet.StateStore
}

// lightBlock assembles a light block from what CometBFT has not pruned. state is its latest.
func (c cometStores) lightBlock(height int64, state comet.State) (*lightBlock, error) {
	meta, commit := c.blocks.LoadBlockMeta(height), c.blocks.LoadBlockCommit(height)
	if meta == nil || commit == nil {
		return nil, errNotHeld
	}
	block := &lightBlock{header: &meta.Header, commit: commit}
	if block.verifyEvidence() != nil {
		body := c.blocks.LoadBlock(height)
		if body == nil {
			return nil, errNotHeld
		}
		evidence, err := body.Evidence.ToProto()
		if err != nil {
			return nil, err
		}
		block.evidence = *evidence
	}

	signers, err := c.validators(height, state)
	if err != nil {
		return nil, err
	}
	block.priorities, block.executed = prioritiesOf(signers), true
	if block.signers, err = storedSetOf(signers); err != nil {
		return nil, err
	}
	if block.successors = block.signers; bytes.Equal(meta.Header.NextValidatorsHash, meta.Header.ValidatorsHash) {
		return block, nil
	}
	successors, err := c.validators(height+1, state)
	if err != nil {
		return nil, err
	}
	block.successors, err = storedSetOf(successors)
	return block, err
}

// emissions recovers the packet events of blocks that this node executed before it kept an archive.
// On a chain that has just adopted the module, no peer's archive has them.
func (c cometStores) emissions(lowest, highest int64) ([]Emission, error) {
	var all []Emission
	for height := lowest; height <= highest; height++ {
		results, err := c.states.LoadFinalizeBlockResponse(height)
		if err != nil && height == highest { // an archive begins at the node's last block, whose results are never discarded
			results, err = c.states.LoadLastFinalizeBlockResponse(height)
		}
		if err != nil {
			continue // pruned, discarded, or never executed here
		}
		block := c.blocks.LoadBlock(height)
		if block == nil || len(block.Txs) != len(results.TxResults) {
			continue
		}
		found, err := emissionsOf(&abci.RequestFinalizeBlock{Height: height, Txs: block.Txs.ToSliceOfBytes()}, results)
		if err != nil {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}

// hadOtherState reports whether a block that has just come to appHash may have come to another before it was rolled back.
// furthest is the last block that the archive saw executed.
//
// A node that discards results has only that one's. If it is a later block, there will be nothing to compare by the time
// the node reaches it, so it counts as another state now. Any send that it called cleared either stands now, or is still to be made.
func (c cometStores) hadOtherState(height int64, appHash []byte, furthest int64, state comet.State) bool {
	former, _ := c.states.LoadFinalizeBlockResponse(height)
	if former == nil && state.LastBlockHeight < furthest {
		former, _ = c.states.LoadLastFinalizeBlockResponse(furthest)
	}
	return former != nil && !bytes.Equal(former.AppHash, appHash)
}

// validators prefers the state, because loading a set by height replays every turn of proposers
// since the set last changed.
func (c cometStores) validators(height int64, state comet.State) (*cmt.ValidatorSet, error) {
	switch height {
	case state.LastBlockHeight:
		return state.LastValidators, nil
	case state.LastBlockHeight + 1:
		return state.Validators, nil
	}
	set, err := c.states.LoadValidators(height)
	if err != nil {
		return nil, errors.Join(errNotHeld, err)
	}
	return set, nil
}

// dropLeftovers removes the headers and commits of pruned blocks, as far as the archive stands in
// for them. CometBFT spares them for the sake of evidence, and never comes back for them.
func (c cometStores) dropLeftovers(archived Extent) error {
	batch := c.blockDB.NewBatch()
	defer batch.Close()
	for height := comet.LoadBlockStoreState(c.blockDB).Base - 1; archived.holds(height); height-- {
		header, commit := fmt.Appendf(nil, "%s:%d", headerRow, height), fmt.Appendf(nil, "%s:%d", commitRow, height)
		if left, err := c.blockDB.Has(header); err != nil {
			return err
		} else if !left {
			break
		}
		if err := errors.Join(batch.Delete(header), batch.Delete(commit)); err != nil {
			return err
		}
	}
	return batch.Write()
}

// Header returns a header that this node has executed or verified.
func (a *Archive) Header(height int64) (*cmt.Header, error) {
	block, err := a.store.block(height)
	if err == nil {
		header, err := cmt.HeaderFromProto(&block.Header)
		return &header, err
	}
	if meta := a.comet.blocks.LoadBlockMeta(height); meta != nil {
		return &meta.Header, nil
	}
	return nil, err
}
