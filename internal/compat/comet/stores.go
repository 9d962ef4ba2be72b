package comet

import (
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/state/indexer"
	blockindexer "github.com/cometbft/cometbft/state/indexer/block"
	"github.com/cometbft/cometbft/state/txindex"
	"github.com/cometbft/cometbft/store"
)

// CometBFT's state, and the stores of that and of blocks. Blocks is the interface that a BlockStore meets.
type (
	State             = sm.State
	StateStore        = sm.Store
	StateStoreOptions = sm.StoreOptions
	BlockStore        = store.BlockStore
	Blocks            = sm.BlockStore
	BlockExecutor     = sm.BlockExecutor
	EvidencePool      = sm.EvidencePool
	ErrNoResults      = sm.ErrNoABCIResponsesForHeight
)

// What opens them, and what a state's version and a block's time are made from.
var (
	NewStateStore       = sm.NewStore
	NewBlockStore       = store.NewBlockStore
	LoadBlockStoreState = store.LoadBlockStoreState
	NewBlockExecutor    = sm.NewBlockExecutor
	InitStateVersion    = sm.InitStateVersion
	MedianTime          = sm.MedianTime
)

// The indexes of transactions and blocks.
type (
	TxIndexer    = txindex.TxIndexer
	BlockIndexer = indexer.BlockIndexer
)

// IndexerFromConfig opens the indexes that config.toml names, and NewBatch makes one block's entries for them.
var (
	IndexerFromConfig = blockindexer.IndexerFromConfig
	NewBatch          = txindex.NewBatch
)
