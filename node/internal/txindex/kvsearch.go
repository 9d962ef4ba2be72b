package txindex

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/log"

	"example.org/changeover/internal/compat/comet"
)

// mostKVMatches bounds the memory of a search by CometBFT's code, which holds an entry for each event that meets any one condition.
const mostKVMatches = 500_000

// searchTxs returns the matches within a span, oldest first. Each has no result, and its hash in the place of its bytes.
func (x *KV) searchTxs(ctx context.Context, p Plan) ([]*abci.TxResult, error) {
	ctx, db := x.frugally(ctx)
	defer db.end(nil)
	txs, _ := comet.NewKVIndexers(placesDB{db})
	txs.SetLogger(log.NewNopLogger())
	found, err := txs.Search(ctx, p.Query)
	if err = cmp.Or(context.Cause(ctx), err); err != nil { // CometBFT gives what it has so far, with no error, once ctx ends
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
	ctx, db := x.frugally(ctx)
	defer db.end(nil)
	_, events := comet.NewKVIndexers(db)
	events.SetLogger(log.NewNopLogger())
	found, err := events.Search(ctx, p.Query)
	slices.Sort(found)
	return slices.DeleteFunc(found, func(height int64) bool { return height > p.within.Last }), cmp.Or(context.Cause(ctx), err)
}

func (x *KV) frugally(ctx context.Context) (context.Context, *frugalDB) {
	ctx, end := context.WithCancelCause(ctx)
	return ctx, &frugalDB{DB: x.db, most: x.mostMatches, end: end}
}

// frugalDB ends one search once that has read too many values, as it does only of the keys that it keeps.
type frugalDB struct {
	dbm.DB
	read, most int
	end        context.CancelCauseFunc
}

func (db *frugalDB) Iterator(start, end []byte) (dbm.Iterator, error) {
	entries, err := db.DB.Iterator(start, end)
	return frugalIterator{entries, db}, err
}

type frugalIterator struct {
	dbm.Iterator
	db *frugalDB
}

func (i frugalIterator) Value() []byte {
	if i.db.read++; i.db.read == i.db.most+1 {
		i.db.end(fmt.Errorf("more than %d events in the blocks that CometBFT indexed meet one of the conditions: narrow the search, by height for instance", i.db.most))
	}
	return i.Iterator.Value()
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
