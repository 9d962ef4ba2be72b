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
	db             dbm.DB
	lookups        int // of blocks in the index
}

func newChain(executed int64) *chain { return &chain{base: 1, executed: executed, db: dbm.NewMemDB()} }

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

type countedLookups struct {
	*blockkv.BlockerIndexer
	chain *chain
}

func (c countedLookups) Has(height int64) (bool, error) {
	c.chain.lookups++
	return c.BlockerIndexer.Has(height)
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

func (c *chain) open(t *testing.T) *KV {
	x, err := openKV(c.db, txkv.NewTxIndex(c.db), countedLookups{c.events(), c}, Chain{c, states{chain: c}, func() int64 { return c.executed }}, &News{})
	require.NoError(t, err)
	return x
}

// run returns once the index has noted the last block.
func (c *chain) run(t *testing.T, x *KV) *KV {
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		x.Run(ctx, func(err error) { t.Error(err) })
	}()
	defer func() { cancel(); <-done }()
	require.Eventually(t, func() bool { return x.filled.Load() && remembered(x.db).Last == c.executed }, time.Minute, time.Millisecond)
	return x
}

func (c *chain) requireWhole(t *testing.T, x *KV) {
	t.Helper()
	txs, err := x.Txs(t.Context(), fromAlice)
	require.NoError(t, err)
	require.Len(t, txs, int(c.executed))
	heights, err := x.Blocks(t.Context(), fromAlice)
	require.NoError(t, err)
	require.Len(t, heights, int(c.executed))
	_, searched, err := x.Tx(t.Context(), []byte("none"))
	require.NoError(t, err)
	require.Equal(t, Span{First: 1, Last: c.executed}, searched)
}

// A node rebuilds its index when that was damaged, and when it has changed from fast to standard.
func TestASearchOfAnIndexThatIsBeingRebuiltIsWholeOrSaysSo(t *testing.T) {
	c := newChain(50)
	x := c.open(t)
	_, err := x.Txs(t.Context(), fromAlice)
	require.ErrorIs(t, err, ErrFilling)
	_, err = x.Blocks(t.Context(), fromAlice)
	require.ErrorIs(t, err, ErrFilling)
	c.requireWhole(t, c.run(t, x))
}

func TestAStartDoesNotGoAgainThroughWhatTheLastOneFoundIndexed(t *testing.T) {
	c := newChain(200)
	c.run(t, c.open(t))
	c.executed = 230
	x := c.open(t)
	c.lookups = 0
	c.requireWhole(t, c.run(t, x))
	require.Equal(t, 30, c.lookups)
}

func TestTheNoteKeepsUpWithBlocksThatAreThenPruned(t *testing.T) {
	c := newChain(20)
	x := c.open(t)
	c.indexAsCometBFT(t, 21, 60, 0)
	c.executed = 60
	c.run(t, x)
	c.base = 50
	c.lookups = 0
	c.requireWhole(t, c.run(t, c.open(t)))
	require.Equal(t, 1, c.lookups)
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
	_, err := x.Txs(t.Context(), fromAlice)
	require.ErrorContains(t, err, "add tx.height>=21")
	_, err = x.Blocks(t.Context(), fromAlice)
	require.ErrorContains(t, err, "add block.height>=21")
	txs, err := x.Txs(t.Context(), query.MustCompile("message.sender='alice' AND tx.height>=21"))
	require.NoError(t, err)
	require.Len(t, txs, 30)
}

func TestASearchThatIsCutShortFails(t *testing.T) {
	c := newChain(5)
	x := c.run(t, c.open(t))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := x.Txs(ctx, fromAlice)
	require.ErrorIs(t, err, context.Canceled)
}
