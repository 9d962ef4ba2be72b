package txindex

import (
	"context"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	sm "github.com/cometbft/cometbft/state"
	blockkv "github.com/cometbft/cometbft/state/indexer/block/kv"
	txkv "github.com/cometbft/cometbft/state/txindex/kv"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

var (
	fromAlice    = query.MustCompile("message.sender='alice'")
	alicesEvents = []abci.Event{{Type: "message", Attributes: []abci.EventAttribute{{Key: "sender", Value: "alice", Index: true}}}}
)

// chain has a payment from alice in every block.
type chain struct {
	sm.BlockStore
	base, executed int64
	discards       bool // all results but the last
	db, log        dbm.DB
	lookups        int // of blocks in the index
}

func newChain(executed int64) *chain {
	return &chain{base: 1, executed: executed, db: dbm.NewMemDB(), log: dbm.NewMemDB()}
}

func txAt(height int64) cmttypes.Tx { return cmttypes.Tx{byte(height)} }

func (c *chain) Base() int64 { return c.base }

func (c *chain) LoadBlock(height int64) *cmttypes.Block {
	if height < c.base {
		return nil
	}
	return &cmttypes.Block{Data: cmttypes.Data{Txs: cmttypes.Txs{txAt(height)}}}
}

func (c *chain) LoadBlockMeta(height int64) *cmttypes.BlockMeta {
	if height < c.base {
		return nil
	}
	return &cmttypes.BlockMeta{NumTxs: 1}
}

type states struct {
	sm.Store
	chain *chain
}

func (s states) LoadFinalizeBlockResponse(height int64) (*abci.ResponseFinalizeBlock, error) {
	if s.chain.discards {
		return nil, sm.ErrFinalizeBlockResponsesNotPersisted
	}
	return s.LoadLastFinalizeBlockResponse(height)
}

func (states) LoadLastFinalizeBlockResponse(int64) (*abci.ResponseFinalizeBlock, error) {
	return &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Events: alicesEvents}}, Events: alicesEvents}, nil
}

// countedLookups counts those of blocks in CometBFT's index.
type countedLookups struct {
	dbm.DB
	chain *chain
}

func (c countedLookups) Has(key []byte) (bool, error) {
	c.chain.lookups++
	return c.DB.Has(key)
}

func (c *chain) events() *blockkv.BlockerIndexer {
	return blockkv.New(dbm.NewPrefixDB(c.db, []byte("block_events")))
}

// indexAsCometBFT is killed between its two writes at the height of the hole.
func (c *chain) indexAsCometBFT(t *testing.T, from, to, hole int64) {
	for height := from; height <= to; height++ {
		require.NoError(t, c.events().Index(cmttypes.EventDataNewBlockEvents{Height: height, Events: alicesEvents, NumTxs: 1}))
		if height != hole {
			require.NoError(t, txkv.NewTxIndex(c.db).Index(&abci.TxResult{Height: height, Tx: txAt(height), Result: abci.ExecTxResult{Events: alicesEvents}}))
		}
	}
}

func (c *chain) open(t *testing.T) *Log {
	x, err := openLog(Config{Chain: Chain{c, states{chain: c}, func() int64 { return c.executed }}, DB: c.log, KV: countedLookups{c.db, c}, Discards: c.discards})
	require.NoError(t, err)
	return x
}

// run returns once the index is as whole as it can be.
func (c *chain) run(t *testing.T, x *Log) *Log {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		x.Run(ctx, func(err error) { t.Error(err) })
	}()
	defer func() { cancel(); <-done }()
	require.Eventually(t, func() bool { return x.view().filled && x.Last() == c.executed }, time.Minute, time.Millisecond)
	return x
}

func (c *chain) grow(t *testing.T, x *Log, to int64) {
	for c.executed < to {
		c.executed++
		require.NoError(t, x.Add(x.config.load(c.executed)))
	}
}

func (c *chain) requireWhole(t *testing.T, x *Log) {
	t.Helper()
	txs, err := x.allTxs(t.Context(), fromAlice)
	require.NoError(t, err)
	require.Len(t, txs, int(c.executed))
	heights, err := x.allBlocks(t.Context(), fromAlice)
	require.NoError(t, err)
	require.Len(t, heights, int(c.executed))
	_, searched, err := x.Tx(t.Context(), []byte("none"))
	require.NoError(t, err)
	require.Equal(t, Span{First: 1, Last: c.executed}, searched)
}

// A node rebuilds its index when that was damaged.
func TestASearchOfAnIndexThatIsBeingRebuiltIsWholeOrSaysSo(t *testing.T) {
	c := newChain(50)
	x := c.open(t)
	_, err := x.allTxs(t.Context(), fromAlice)
	require.ErrorIs(t, err, ErrFilling)
	_, err = x.allBlocks(t.Context(), fromAlice)
	require.ErrorIs(t, err, ErrFilling)
	c.requireWhole(t, c.run(t, x))
}

func TestAStartDoesNotGoAgainThroughWhatTheLastOneFoundIndexed(t *testing.T) {
	c := newChain(200)
	c.indexAsCometBFT(t, 1, 200, 0)
	c.run(t, c.open(t))
	c.indexAsCometBFT(t, 201, 230, 0)
	c.executed = 230
	x := c.open(t)
	c.lookups = 0
	x.kv.Run(t.Context(), func(err error) { t.Error(err) })
	require.Equal(t, 30, c.lookups)
	c.requireWhole(t, c.run(t, x))
}

func TestAStockIndexAndTheLogAfterItOutlastTheirBlocks(t *testing.T) {
	c := newChain(20)
	c.indexAsCometBFT(t, 1, 20, 0)
	c.base = 15
	x := c.open(t)
	c.grow(t, x, 60)
	c.run(t, x)
	c.base, c.lookups = 50, 0
	x = c.run(t, c.open(t))
	require.Equal(t, 1, c.lookups)
	c.requireWhole(t, x)
	for height := int64(1); height <= 60; height++ {
		found, _, err := x.Tx(t.Context(), txAt(height).Hash())
		require.NoError(t, err)
		require.Equal(t, height, found.Height)
	}
}

func TestANodeThatRanAsAStockOneForAWhileHasAllItsBlocksOnce(t *testing.T) {
	c := newChain(0)
	x := c.open(t)
	c.grow(t, x, 20)
	c.run(t, x)
	c.indexAsCometBFT(t, 21, 40, 0)
	c.executed = 40
	c.requireWhole(t, c.run(t, c.open(t)))
}

func TestANodeThatDiscardsResultsIndexesABlockBeforeItGoesOn(t *testing.T) {
	c := newChain(0)
	c.discards = true
	c.grow(t, c.open(t), 20) // and is killed, without ever having run the index
	c.executed++
	x := c.open(t)
	c.grow(t, x, 22)
	c.requireWhole(t, c.run(t, x))
}

// The node then ran as a stock one, or a fast one.
func TestABlockThatWasHalfIndexedLongAgoIsMended(t *testing.T) {
	c := newChain(50)
	c.indexAsCometBFT(t, 1, 50, 8)
	c.requireWhole(t, c.run(t, c.open(t)))
}

func TestAHalfIndexedBlockThatIsPrunedIsNotSaidToBeSearched(t *testing.T) {
	c := newChain(50)
	c.indexAsCometBFT(t, 1, 50, 8)
	c.base = 20
	found, searched, err := c.run(t, c.open(t)).Tx(t.Context(), txAt(8).Hash())
	require.NoError(t, err)
	require.Nil(t, found)
	require.Equal(t, Span{First: 9, Last: 50}, searched)
}

func TestANodeThatDiscardsResultsStillIndexesTheBlockThatItWasKilledAt(t *testing.T) {
	c := newChain(50)
	c.discards = true
	c.indexAsCometBFT(t, 1, 49, 0)
	c.requireWhole(t, c.run(t, c.open(t)))
}

func TestASearchDoesNotPassOverHeldBlocksThatHaveNoResults(t *testing.T) {
	c := newChain(50)
	c.discards = true
	c.indexAsCometBFT(t, 21, 50, 0)
	x := c.run(t, c.open(t))
	_, err := x.allTxs(t.Context(), fromAlice)
	require.ErrorContains(t, err, "add tx.height>=21")
	_, err = x.allBlocks(t.Context(), fromAlice)
	require.ErrorContains(t, err, "add block.height>=21")
	txs, err := x.allTxs(t.Context(), query.MustCompile("message.sender='alice' AND tx.height>=21"))
	require.NoError(t, err)
	require.Len(t, txs, 30)
}

func TestASearchThatIsCutShortFails(t *testing.T) {
	c := newChain(5)
	x := c.run(t, c.open(t))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := x.allTxs(ctx, fromAlice)
	require.ErrorIs(t, err, context.Canceled)
}
