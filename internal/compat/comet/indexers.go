package comet

import (
	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/state/indexer"
	blockkv "github.com/cometbft/cometbft/state/indexer/block/kv"
	txkv "github.com/cometbft/cometbft/state/txindex/kv"
)

// BlockEventsPrefix begins the keys of blocks' own events, in the database of the kv index.
const BlockEventsPrefix = "block_events"

// NewKVIndexers opens the kv index in a database, as a node does whose config.toml asks for that.
func NewKVIndexers(db dbm.DB) (TxIndexer, BlockIndexer) {
	return txkv.NewTxIndex(db), blockkv.New(dbm.NewPrefixDB(db, []byte(BlockEventsPrefix)))
}

// Range is what the kv index makes of all of a query's bounds on one tag.
type Range = indexer.QueryRange

// RangesOf returns those, by tag.
var RangesOf = indexer.LookForRangesWithHeight
