package archive

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	sm "github.com/cometbft/cometbft/state"
	cmtstore "github.com/cometbft/cometbft/store"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestABlockThatIsExecutedAgainReplacesItsPacketEvents(t *testing.T) {
	a := must(Open(dbm.NewMemDB(), nil, Config{}, nil))
	a.comet = cometStores{blocks: cmtstore.NewBlockStore(dbm.NewMemDB()), states: sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})}
	execute := func(packets ...Packet) {
		results := &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}}
		for _, packet := range packets {
			results.TxResults[0].Events = append(results.TxResults[0].Events, packet.event())
		}
		require.NoError(t, a.beginRecord(&abci.RequestFinalizeBlock{Height: 5, Txs: [][]byte{{1}}}, *results)())
		require.NoError(t, a.comet.states.SaveFinalizeBlockResponse(5, results))
	}
	kept, madeUp := testPacket(false, 1), testPacket(true, 1)
	execute(kept, madeUp)
	unplaced := testPacket(false, 2)
	require.NoError(t, a.store.apply(func(c *change) { c.putUnplaced(unplaced) }))

	execute(kept)
	require.False(t, must(a.store.holdsPacket(madeUp.ID)))
	require.True(t, must(a.store.holdsPacket(kept.ID)))
	require.True(t, must(a.store.holdsPacket(unplaced.ID)), "that block did not emit it")
	require.NotEmpty(t, must(a.store.tx(place{5, 0})).Bytes)
}

// The wrong state may have called a send cleared, whose event is then gone.
func TestOnlyABlockThatComesOutOtherwiseHasThePacketsCheckedAgain(t *testing.T) {
	node := newChain(t, time.Hour).start()
	node.reach(5)
	node.stop()
	a, height := node.archive, node.archive.Extent().Executed
	require.NoError(t, a.comet.states.SaveFinalizeBlockResponse(height, &abci.ResponseFinalizeBlock{AppHash: []byte("same")}))
	for _, appHash := range []string{"same", "other"} {
		require.NoError(t, a.beginRecord(&abci.RequestFinalizeBlock{Height: height}, abci.ResponseFinalizeBlock{AppHash: []byte(appHash)})())
		require.Equal(t, appHash == "same", a.Complete())
	}
}

func TestANodeThatSkipsAheadKeepsNoEventsOfABlockThatItRolledBack(t *testing.T) {
	db, wrong := dbm.NewMemDB(), testPacket(false, 1)
	require.NoError(t, must(openStore(db)).apply(func(c *change) {
		c.putEmission(Emission{Height: 5, Packets: []Packet{wrong}})
		c.extent.Executed = 5
	}))
	for _, from := range []int64{5, 3} {
		require.NoError(t, TruncateAbove(db, from))
		require.Equal(t, from == 5, must(must(openStore(db)).holdsPacket(wrong.ID)))
	}
}

// A node that has lost its state starts from genesis if it is offered none, and fetches one after all if its peers have pruned.
func TestAStartFromGenesisCostsTheArchiveNoPacket(t *testing.T) {
	source, sent := newChain(t, time.Hour).start(), testPacket(false, 1)
	source.reach(source.submit([]byte("send 1")) + 2)
	node := source.snapshot().start(source).complete()
	node.stop()
	require.NoError(t, TruncateAbove(node.db("archive"), 0))
	node.restoreFrom(source, source.height()+1)
	require.True(t, must(node.start().archive.store.holdsPacket(sent.ID)))
}

// So it is if a node takes back data whose application was a block ahead of CometBFT.
func TestTheEventsOfATruncatedBlockAreAskedForIfItIsNotExecutedAgain(t *testing.T) {
	node := newChain(t, time.Hour).start()
	node.reach(6)
	node.stop()
	a := node.archive
	for _, next := range []int64{3, 4} {
		require.NoError(t, a.store.apply(func(c *change) { c.extent.Executed = 3 }))
		require.NoError(t, TruncateAbove(node.db("archive"), 2))
		require.NoError(t, a.beginRecord(&abci.RequestFinalizeBlock{Height: next}, abci.ResponseFinalizeBlock{AppHash: node.app.stateAt(next).hash()})())
		require.Equal(t, next == 3, a.Complete())
	}
}

func TestNoWrongEventOutlivesARollbackOfSeveralBlocks(t *testing.T) {
	for _, skips := range []bool{false, true} {
		db, wrong := dbm.NewMemDB(), testPacket(false, 1)
		a := must(Open(db, nil, Config{}, nil))
		a.comet = cometStores{blocks: cmtstore.NewBlockStore(dbm.NewMemDB()), states: sm.NewStore(dbm.NewMemDB(), sm.StoreOptions{})}
		execute := func(height int64, events ...abci.Event) {
			results := &abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{Events: events}}}
			require.NoError(t, a.beginRecord(&abci.RequestFinalizeBlock{Height: height, Txs: [][]byte{{1}}}, *results)())
		}
		execute(5)
		execute(6, wrong.event())
		execute(7)

		execute(5)
		if skips {
			require.NoError(t, TruncateAbove(db, 5))
		} else {
			execute(6)
		}
		require.False(t, must(must(openStore(db)).holdsPacket(wrong.ID)), "skips: %v", skips)
	}
}

// No header ever vouched to the node for the last block that it executed, and it will not execute that again.
func TestANodeThatFetchesAStateKeepsNoEventsOfItsLastBlock(t *testing.T) {
	source, sent, madeUp := newChain(t, time.Hour).start(), testPacket(false, 1), testPacket(true, 1)
	last := source.submit([]byte("send 1"))
	for _, fetched := range []int64{last, last + 3} {
		node := newTestNode(t, source.genesis)
		require.NoError(t, must(openStore(node.db("archive"))).apply(func(c *change) {
			c.putEmission(Emission{Height: last, Packets: []Packet{sent, madeUp}})
			c.extent = Extent{Lowest: last, Executed: last, BlocksComplete: true, PacketsComplete: true}
		}))
		node.restoreFrom(source, fetched)
		node.start(source)
		require.False(t, must(node.archive.store.holdsPacket(madeUp.ID)), "from %d to %d", last, fetched)
		require.Equal(t, source.findTxs(sent), node.complete().findTxs(sent))
	}
}

// Such a node has the results of its last block alone.
func TestANodeThatDiscardsResultsChecksItsPacketsAfterARollbackToo(t *testing.T) {
	node := newChain(t, time.Hour)
	node.discards = true
	node.start().reach(6)
	node.stop()
	a, state := node.archive, must(node.env.StateStore.Load())
	extent := a.Extent()
	last := extent.Executed
	for name, c := range map[string]struct {
		state, again int64
		appHash      []byte
		complete     bool
	}{
		"a block comes out the same":         {last - 1, last, node.app.stateAt(last).hash(), true},
		"a block comes out otherwise":        {last - 1, last, []byte("other"), false},
		"several are rolled back":            {last - 3, last - 2, node.app.stateAt(last - 2).hash(), false},
		"several are replayed after a crash": {last, last - 2, node.app.stateAt(last - 2).hash(), true},
	} {
		state.LastBlockHeight = c.state
		require.NoError(t, node.db("state").Set([]byte("stateKey"), state.Bytes()))
		require.NoError(t, a.store.apply(func(c *change) { c.extent = extent }))
		require.NoError(t, a.beginRecord(&abci.RequestFinalizeBlock{Height: c.again}, abci.ResponseFinalizeBlock{AppHash: c.appHash})())
		assert.Equal(t, c.complete, a.Complete(), name)
	}
}
