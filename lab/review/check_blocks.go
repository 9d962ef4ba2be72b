package main

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// block is the first answer that any node gave for a height.
type block struct {
	*cmttypes.Block
	set     *cmttypes.ValidatorSet
	results []*abci.ExecTxResult
	events  []abci.Event // the block's own
	signed  bool
	seen    time.Time // when a client first learnt that it exists
}

func (t *trial) learnBlocks() {
	t.blocks = map[int64]*block{}
	each(t, "block", func(x exchange, r *coretypes.ResultBlock) {
		if r.Block == nil {
			return
		} else if err := r.Block.ValidateBasic(); err != nil {
			t.breach(oneBlock, "%s: block %d does not match its header: %v", x, r.Block.Height, err)
		} else if known := t.blocks[r.Block.Height]; known == nil {
			t.blocks[r.Block.Height] = &block{Block: r.Block, seen: x.Answered}
		} else if !bytes.Equal(known.Hash(), r.Block.Hash()) {
			t.breach(oneBlock, "%s: block %d is %s, and elsewhere %s", x, known.Height, r.Block.Hash(), known.Hash())
		}
	})
	if heights := slices.Sorted(maps.Keys(t.blocks)); len(heights) > 0 {
		t.first, t.last = heights[0], heights[len(heights)-1]
	}
	each(t, "status", t.learnStatus)
	each(t, "validators", t.learnSet)
	each(t, "block_results", t.learnResults)
}

func (t *trial) learnStatus(x exchange, r *coretypes.ResultStatus) {
	b := t.blocks[r.SyncInfo.LatestBlockHeight]
	if b == nil || len(r.SyncInfo.LatestBlockHash) == 0 {
		return
	}
	if !bytes.Equal(b.Hash(), r.SyncInfo.LatestBlockHash) {
		t.breach(oneBlock, "%s: its status names another block %d", x, b.Height)
	} else if x.Answered.Before(b.seen) {
		b.seen = x.Answered
	}
}

func (t *trial) learnSet(x exchange, r *coretypes.ResultValidators) {
	b := t.blocks[r.BlockHeight]
	if b == nil {
		return
	}
	if set, err := cmttypes.ValidatorSetFromExistingValidators(r.Validators); err != nil || !bytes.Equal(set.Hash(), b.ValidatorsHash) {
		t.breach(quorum, "%s: its %d validators of %d at %d are not those that the header names", x, r.Count, r.Total, b.Height)
	} else {
		b.set = set
	}
}

func resultsHash(results []*abci.ExecTxResult) []byte { return cmttypes.NewResults(results).Hash() }

func (t *trial) learnResults(x exchange, r *coretypes.ResultBlockResults) {
	b, next := t.blocks[r.Height], t.blocks[r.Height+1]
	if b == nil {
		return
	}
	switch {
	case len(r.TxsResults) != len(b.Txs) || next != nil && !bytes.Equal(resultsHash(r.TxsResults), next.LastResultsHash):
		t.breach(sameResults, "%s: its results of block %d are not those that the next header names", x, b.Height)
	case next != nil && !bytes.Equal(r.AppHash, next.AppHash):
		t.breach(sameResults, "%s: its app hash after block %d is not the one that the next header names", x, b.Height)
	case b.results == nil && b.events == nil:
		b.results, b.events = r.TxsResults, r.FinalizeBlockEvents
	case !slices.EqualFunc(b.results, r.TxsResults, haveSameEvents) || !reflect.DeepEqual(b.events, r.FinalizeBlockEvents):
		t.breach(sameEvents, "%s: its events of block %d are not those that another node gave", x, b.Height)
	}
}

// haveSameEvents compares what no header covers, and relayers and indexers go by.
func haveSameEvents(a, b *abci.ExecTxResult) bool {
	return a == b || reflect.DeepEqual(a.Events, b.Events)
}

// checkCommits verifies every commit that any node served, alone or inside the next block.
func (t *trial) checkCommits() {
	served := 0
	verify := func(who any, b *block, commit *cmttypes.Commit) {
		if b == nil || b.set == nil {
			return
		}
		served++
		if commit == nil || !bytes.Equal(commit.BlockID.Hash, b.Hash()) {
			t.breach(oneBlock, "%s: the commit of %d is for another block", who, b.Height)
		} else if err := b.set.VerifyCommit(b.ChainID, commit.BlockID, b.Height, commit); err != nil {
			t.breach(quorum, "%s: the commit of %d: %v", who, b.Height, err)
		} else {
			b.signed = true
		}
	}
	each(t, "commit", func(x exchange, r *coretypes.ResultCommit) {
		if r.Header == nil {
			return
		}
		b := t.blocks[r.Height]
		if b != nil && !bytes.Equal(r.Hash(), b.Hash()) {
			t.breach(oneBlock, "%s: its header is not that of block %d", x, b.Height)
		}
		verify(x, b, r.Commit)
	})
	for height, b := range t.blocks {
		verify("the next block", t.blocks[height-1], b.LastCommit)
	}
	pace := t.blocks[t.last].Time.Sub(t.blocks[t.first].Time) / time.Duration(max(t.last-t.first, 1))
	t.note("blocks %d to %d, one every %s, with %d commits verified", t.first, t.last, pace.Round(10*time.Millisecond), served)
}

func (t *trial) checkChain() {
	// The rehearsal may end while the last block is being read.
	for height := t.first; height < t.last; height++ {
		b, next := t.blocks[height], t.blocks[height+1]
		if b == nil || !b.signed || len(b.results) != len(b.Txs) {
			t.breach(evidence, "no node served all of block %d, its validators, commit and results", height)
			continue
		} else if next == nil {
			continue
		}
		if !bytes.Equal(next.LastBlockID.Hash, b.Hash()) || !bytes.Equal(next.ValidatorsHash, b.NextValidatorsHash) ||
			next.ChainID != b.ChainID || !next.Time.After(b.Time) {
			t.breach(chained, "block %d does not follow from block %d", next.Height, b.Height)
		}
		if next.set != nil && !slices.ContainsFunc(next.set.Validators, func(v *cmttypes.Validator) bool { return b.set.HasAddress(v.Address) }) {
			t.note("the whole set changed after block %d, at %s", height, b.seen.UTC().Format(time.TimeOnly))
		}
	}
}

// isPastTheRecord reports whether an answer names a height that the record cannot judge, and came when the chain may have been there.
func (t *trial) isPastTheRecord(height int64, x exchange) bool {
	last := t.blocks[t.last]
	if before := t.blocks[t.last-1]; before != nil { // the last may have been read long after it was made
		last = before
	}
	return height >= t.last && last.seen.Sub(x.Answered) <= lag
}

// outdatedFor is how long a client had known of a block above the height, at some time.
func (t *trial) outdatedFor(height int64, at time.Time) time.Duration {
	if next := t.blocks[max(height+1, t.first)]; next != nil {
		return max(0, at.Sub(next.seen))
	}
	return 0
}
