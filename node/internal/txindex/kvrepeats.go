package txindex

import (
	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	cmttypes "github.com/cometbft/cometbft/types"
)

// resultsDB keeps a transaction's result in the kv index if a later block repeats it. The index
// files a result under its transaction's hash, and would put the repeat's failure in its place.
type resultsDB struct{ dbm.DB }

func (db resultsDB) NewBatch() dbm.Batch {
	return resultsBatch{db.DB.NewBatch(), db, map[cmttypes.TxKey][]byte{}}
}

type resultsBatch struct {
	dbm.Batch
	db      resultsDB
	pending map[cmttypes.TxKey][]byte
}

func (b resultsBatch) Set(key, value []byte) (err error) {
	if len(key) != cmttypes.TxKeySize {
		return b.Batch.Set(key, value)
	}
	filed := b.pending[cmttypes.TxKey(key)]
	if filed == nil {
		if filed, err = b.db.Get(key); err != nil {
			return err
		}
	}
	var earlier, later abci.TxResult
	if filed != nil && earlier.Unmarshal(filed) == nil && later.Unmarshal(value) == nil && Outranks(&earlier, &later) {
		return nil
	}
	b.pending[cmttypes.TxKey(key)] = value
	return b.Batch.Set(key, value)
}
