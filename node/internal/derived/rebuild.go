package derived

import (
	"context"

	dbm "github.com/cometbft/cometbft-db"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/archive"
	"example.org/changeover/node/internal/home"
	"example.org/changeover/node/internal/txindex"
)

// RebuildIndexes makes CometBFT's anew from the blocks and results that the node has. What it has of pruned blocks stays.
func RebuildIndexes(ctx context.Context, h *home.Home) error {
	return each(h, []step{
		{txindex.KVName, func(db dbm.DB) error {
			states, blocks, err := h.Recovery.LenientStores()
			if err != nil {
				return err
			}
			state, err := states.Load()
			if err != nil {
				return err
			}
			h.Log.Info("Rebuilding the index, once. That reads all of tx_index.db", "from", blocks.Base(), "to", state.LastBlockHeight)
			return txindex.RebuildKV(ctx, db, txindex.Chain{Blocks: blocks, States: states, Executed: func() int64 { return state.LastBlockHeight }})
		}},
	})
}

// ReprovePackets is [archive.Reprove]. It goes by the kv index too, so that is rebuilt first.
func ReprovePackets(ctx context.Context, h *home.Home) error {
	var own archive.Own
	return each(h, []step{
		{txindex.KVName, func(db dbm.DB) error {
			own.Index, _ = comet.NewKVIndexers(db)
			return nil
		}},
		{archive.Name, func(db dbm.DB) (err error) {
			if own.States, own.Blocks, err = h.Recovery.LenientStores(); err != nil {
				return err
			}
			return archive.Reprove(ctx, db, own)
		}},
	})
}
