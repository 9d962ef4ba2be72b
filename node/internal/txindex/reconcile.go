package txindex

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"

	"example.org/changeover/internal/compat/comet"
)

// OwnMark ends the results that this node saves in CometBFT's store. It is a field that every reader passes over: number 2047, empty.
// A binary that knows nothing of the log saves them without it, and that shows which blocks it has executed again.
const OwnMark = "\xfa\x7f\x00"

// Reconcile deletes from a log that is not open the blocks that are at odds with CometBFT's stores, since another binary has rolled
// them back and executed those heights again. kv is CometBFT's index, or nil, and stateDB is that of the chain's States.
// If it is interrupted, it can be run again.
func Reconcile(db, kv dbm.DB, chain Chain, stateDB dbm.DB) error {
	c, found, err := readContents(db)
	if err != nil || !found {
		return err
	}
	state, err := chain.States.Load()
	if err != nil {
		return err
	}
	last, err := lastHead(db)
	if err != nil {
		return err
	}
	var odd []int64
	for height := last; height > 0; height-- {
		var shown comet.Execution
		var saved []byte
		leniently(func() {
			shown = comet.ExecutionAt(height, chain.Blocks, state)
			saved, _ = stateDB.Get(comet.ResultsKey(height))
		})
		held := chain.load(height)
		stands, err := agrees(db, height, shown, held)
		if errors.Is(err, errNoPage) {
			break
		} else if err != nil {
			return err
		}
		// No header has confirmed the last block to the log. If it is gone, it may be why another binary took over, or why this one fetched a state.
		if height == last && height != c.Left && len(shown.Block) == 0 && height < cmp.Or(chain.Blocks.Base(), state.LastBlockHeight) {
			stands, c.Left = false, height-1
			if err := c.write(db); err != nil {
				return err
			}
		}
		// This node adds no block of the log's to CometBFT's index. So a block that is in both was indexed there later.
		if stands && held.Results == nil && kv != nil {
			reindexed, err := lastBegun(kv, height)
			if err != nil {
				return err
			}
			stands = reindexed != height
		}
		if !stands {
			odd = append(odd, height)
		} else if bytes.HasSuffix(saved, []byte(OwnMark)) || held.Results == nil {
			break // no rollback has reached it, or its hash vouches for all that CometBFT holds of earlier blocks
		}
	}
	return dropBlocks(db, c, odd)
}

// IsUncheckable reports whether another binary has gone on from a log's last block, and left no results to compare that with.
// It may first have rolled back any number of the log's blocks.
func IsUncheckable(db dbm.DB, chain Chain, stateDB dbm.DB) (bool, error) {
	c, _, unread := readContents(db)
	last, err := lastHead(db)
	if err = errors.Join(unread, err); err != nil || last == 0 || last == c.Left || chain.Blocks.Height() == 0 || chain.Executed() <= last+1 {
		return false, err
	}
	// After a crash, CometBFT may have saved the newest results itself.
	for _, height := range []int64{last, chain.Executed(), chain.Executed() - 1} {
		if saved, err := stateDB.Get(comet.ResultsKey(height)); err != nil || height == last && saved != nil || bytes.HasSuffix(saved, []byte(OwnMark)) {
			return false, err
		}
	}
	saved, err := stateDB.Get([]byte(comet.LastResultsKey)) // all that a node has that discards results
	return err == nil && !bytes.HasSuffix(saved, []byte(OwnMark)), err
}

// leftKey is to CometBFT's index what contents.Left is to the log.
var leftKey = []byte("\x00left")

func noteLeft(db dbm.DB, height int64) error {
	return db.SetSync(leftKey, binary.AppendVarint(nil, height))
}

// ReconcileKV is for a node that has just fetched a state. It takes out of CometBFT's index a last block that the node never
// went on from, and that may be why it needed another state. log is nil if there is none.
func ReconcileKV(db, log dbm.DB, chain Chain) error {
	last, err := lastBegun(db, chain.Executed())
	if err != nil || last == 0 {
		return err
	}
	if chain.Blocks.Height() > 0 {
		if chain.Executed() > last {
			return noteLeft(db, last)
		}
		return nil
	}
	if log != nil {
		if logged, err := lastHead(log); err != nil || logged > last {
			return err
		}
	}
	if left, err := db.Get(leftKey); err != nil || heightIn(left) == last {
		return err
	}
	if err := noteLeft(db, last-1); err != nil {
		return err
	}
	return TruncateKVAbove(db, chain.States, last-1)
}

// agrees compares the log's block with the hashes that are known of it, and with the block and its results if those are held.
func agrees(db dbm.DB, height int64, shown comet.Execution, held Block) (bool, error) {
	var logged comet.Execution
	var results []*abci.ExecTxResult
	var pages []page
	if err := readBlock(db, height, func(at place, p page) (err error) {
		p = slices.Clone(p)
		pages = append(pages, p)
		for r := range p.records() {
			if at.page == 0 {
				logged = executionIn(r)
			} else {
				results = append(results, &abci.ExecTxResult{})
				err = cmp.Or(err, results[len(results)-1].Unmarshal(r.result))
			}
		}
		return err
	}); err != nil {
		return false, err
	}
	if held.Results != nil {
		for at, p := range held.pages() {
			if int(at.page) >= len(pages) || !bytes.Equal(p, pages[at.page]) {
				return false, nil
			}
		}
	}
	logged.Results = cmttypes.NewResults(results).Hash()
	return !logged.Contradicts(shown), nil
}

// dropBlocks takes them highest first, and deletes them lowest first, since they are found from the top.
func dropBlocks(db dbm.DB, c contents, heights []int64) error {
	for _, height := range slices.Backward(heights) {
		var keys [][]byte
		if err := scanPrefix(db, append(keyAt(height), pageKind), func(key, _ []byte) { keys = append(keys, key) }); err != nil {
			return err
		}
		if err := c.unpostAbove(db, height-1); err != nil {
			return err
		}
		if err := drop(db, keys); err != nil {
			return err
		}
	}
	return nil
}
