package txindex

import (
	"cmp"
	"context"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/compat/comet"
)

// searchTxs returns the matches within a span, oldest first. Each has no result, and its hash in the place of its bytes.
func (x *KV) searchTxs(ctx context.Context, p Plan) ([]*abci.TxResult, error) {
	found, err := frugally(ctx, x, func(db dbm.DB) ([]*abci.TxResult, error) {
		txs, _ := comet.NewKVIndexers(placesDB{db})
		txs.SetLogger(log.NewNopLogger())
		return txs.Search(ctx, p.Query)
	})
	if err != nil {
		return nil, err
	}
	found = slices.DeleteFunc(found, func(tx *abci.TxResult) bool { return tx.Height > p.within.Last })
	slices.SortFunc(found, func(a, b *abci.TxResult) int {
		return cmp.Or(cmp.Compare(a.Height, b.Height), cmp.Compare(a.Index, b.Index))
	})
	return found, nil
}

// searchBlocks returns their heights, in order.
func (x *KV) searchBlocks(ctx context.Context, p Plan) ([]int64, error) {
	found, err := frugally(ctx, x, func(db dbm.DB) ([]int64, error) {
		_, events := comet.NewKVIndexers(db)
		events.SetLogger(log.NewNopLogger())
		return events.Search(ctx, p.Query)
	})
	slices.Sort(found)
	return slices.DeleteFunc(found, func(height int64) bool { return height > p.within.Last }), err
}

// placesDB gives of a transaction only its place and its hash.
type placesDB struct{ dbm.DB }

func (db placesDB) Get(hash []byte) ([]byte, error) {
	filed, err := db.DB.Get(hash)
	if filed == nil || err != nil {
		return nil, err
	}
	var tx abci.TxResult
	if err := tx.Unmarshal(filed); err != nil {
		return nil, err
	}
	return (&abci.TxResult{Height: tx.Height, Index: tx.Index, Tx: hash}).Marshal()
}
