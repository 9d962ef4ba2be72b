package txindex

import (
	"fmt"
	"testing"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	sm "github.com/cometbft/cometbft/state"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// heldFrom has one transaction in each block.
type heldFrom struct {
	comet.Blocks
	base int64
}

func (s heldFrom) Base() int64 { return s.base }

func (s heldFrom) LoadBlock(height int64) *cmttypes.Block {
	return &cmttypes.Block{Data: cmttypes.Data{Txs: cmttypes.Txs{fmt.Append(nil, height)}}}
}

func TestARebuiltIndexHasNoWrongExecutionAndKeepsItsPrunedBlocks(t *testing.T) {
	const base, last = 4, 6
	db, states := dbm.NewMemDB(), sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
	x := &KV{blocks: heldFrom{}}
	x.txs, x.events = comet.NewKVIndexers(resultsDB{db})
	execute := func(height int64, code uint32, value string) {
		events := []abci.Event{{Type: "came", Attributes: []abci.EventAttribute{{Key: "out", Value: value, Index: true}}}}
		results := &abci.ResponseFinalizeBlock{Events: events, TxResults: []*abci.ExecTxResult{{Code: code, Events: events}}, AppHash: []byte{1}}
		require.NoError(t, states.SaveFinalizeBlockResponse(height, results))
		_, err := x.index(height, results)
		require.NoError(t, err)
	}
	for height := int64(1); height <= last; height++ {
		if height >= 5 {
			execute(height, 0, "ibc/1/wrong")
		}
		execute(height, uint32(height%2), "right")
	}
	count := func(value string) (txs, blocks int) {
		q := query.MustCompile("came.out='" + value + "'")
		found, err := x.txs.Search(t.Context(), q)
		require.NoError(t, err)
		heights, err := x.events.Search(t.Context(), q)
		require.NoError(t, err)
		return len(found), len(heights)
	}
	txs, blocks := count("ibc/1/wrong")
	require.Equal(t, [2]int{2, 2}, [2]int{txs, blocks})

	for range 2 {
		require.NoError(t, RebuildKV(t.Context(), db, Chain{heldFrom{base: base}, states, func() int64 { return last }}))
		txs, blocks = count("ibc/1/wrong")
		require.Zero(t, txs+blocks)
		txs, blocks = count("right")
		require.Equal(t, [2]int{last, last}, [2]int{txs, blocks})
		failed, err := x.txs.Get(cmttypes.Tx("5").Hash())
		require.NoError(t, err)
		require.EqualValues(t, 1, failed.Result.Code)
	}
}

// A migration is run again for a backup on a new disk, perhaps long after the blocks that followed the index's last were pruned.
func TestARebuildLeavesNoGapInAnIndex(t *testing.T) {
	const indexed, base, last = 2, 5, 6
	db, states := dbm.NewMemDB(), sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})
	x := &KV{blocks: heldFrom{}}
	x.txs, x.events = comet.NewKVIndexers(resultsDB{db})
	for height := int64(1); height <= last; height++ {
		results := &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}, AppHash: []byte{1}}
		require.NoError(t, states.SaveFinalizeBlockResponse(height, results))
		if height <= indexed {
			_, err := x.index(height, results)
			require.NoError(t, err)
		}
	}
	chain := Chain{Blocks: heldFrom{base: base}, States: states, Executed: func() int64 { return last }}
	require.NoError(t, RebuildKV(t.Context(), db, chain))
	x, err := openFormerKV(db, chain)
	require.NoError(t, err)
	require.EqualValues(t, indexed, x.reach())
}
