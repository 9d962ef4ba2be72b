package feed

import (
	"errors"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

func blockOf(txBytes int) cmttypes.EventDataNewBlock {
	transfer := func(to, amount string) abci.Event {
		return abci.Event{Type: "transfer", Attributes: []abci.EventAttribute{{Key: "recipient", Value: to}, {Key: "amount", Value: amount}, {Value: "no key"}}}
	}
	odd := []abci.Event{{Attributes: []abci.EventAttribute{{Key: "no", Value: "type"}}}, {Type: "a.b", Attributes: []abci.EventAttribute{{Key: "c"}}}}
	return cmttypes.EventDataNewBlock{
		Block: &cmttypes.Block{Header: cmttypes.Header{Height: 5}, Data: cmttypes.Data{Txs: cmttypes.Txs{make([]byte, txBytes), {2}, {3}}}},
		ResultFinalizeBlock: abci.ResponseFinalizeBlock{
			Events:    []abci.Event{transfer("a", "1")},
			TxResults: []*abci.ExecTxResult{{Events: []abci.Event{transfer("a", "2"), transfer("b", "7")}}, {Events: []abci.Event{transfer("b", "3")}}, {Events: odd}},
		},
	}
}

func TestASubscriberHearsWhatCometBFTsBusWouldTellIt(t *testing.T) {
	bus, whole := cmttypes.NewEventBus(), blockOf(1)
	require.NoError(t, bus.Start())
	defer func() { require.NoError(t, bus.Stop()) }()
	for text, count := range map[string]int{
		"tm.event EXISTS": 6, "tm.event = 'Tx'": 3, "tm.event = 'NewBlockHeader'": 1, "tm.event = 'Tx' AND tm.event = 'NewBlock'": 0, "tm.event CONTAINS 'NewBlock'": 3,
		"transfer.recipient = 'a'": 3, "tm.event = 'Tx' AND transfer.recipient = 'b'": 2, "transfer.recipient = 'b' AND transfer.amount > 5": 1, "transfer.recipient = 'c'": 0,
		"tx.height = 5": 3, "tx.height = '5'": 3, "transfer EXISTS": 4, "transfer = ''": 4, "transfer = 'a'": 0, "a.b.c = ''": 1,
	} {
		var feed Feed
		ours, err := feed.Subscribe("", query.MustCompile(text), 1<<20)
		require.NoError(t, err)
		theirs, err := bus.Subscribe(t.Context(), text, query.MustCompile(text), 100)
		require.NoError(t, err)
		results := whole.ResultFinalizeBlock
		require.NoError(t, errors.Join(feed.PublishBlock(whole), bus.PublishEventNewBlock(whole),
			bus.PublishEventNewBlockHeader(cmttypes.EventDataNewBlockHeader{Header: whole.Block.Header}),
			bus.PublishEventNewBlockEvents(cmttypes.EventDataNewBlockEvents{Height: 5, Events: results.Events, NumTxs: 3})))
		for i, tx := range whole.Block.Txs {
			require.NoError(t, bus.PublishEventTx(cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 5, Index: uint32(i), Tx: tx, Result: *results.TxResults[i]}}))
		}
		require.NoError(t, bus.UnsubscribeAll(t.Context(), text)) // which the bus takes after those
		require.Len(t, theirs.Out(), count, text)
		for ours.Behind() > 0 {
			if event, _ := ours.Next(); event != nil {
				require.NotEmpty(t, theirs.Out(), text)
				told := <-theirs.Out()
				require.Equal(t, told.Data(), event.Data, text)
				require.Equal(t, told.Events(), event.Attributes(), text)
			}
		}
		require.Empty(t, theirs.Out(), text)
	}
}

func TestOnlyASubscriberThatIsTooManyBytesBehindIsEnded(t *testing.T) {
	const most = 1 << 20
	var feed Feed
	subscribe := func(name, kind string) *Subscription {
		s, err := feed.Subscribe(name, query.MustCompile("tm.event = '"+kind+"'"), most)
		require.NoError(t, err)
		return s
	}
	reader, stuck, headers := subscribe("reader", "NewBlock"), subscribe("stuck", "NewBlock"), subscribe("stuck", "NewBlockHeader")
	for range 10 {
		require.NoError(t, feed.PublishBlock(blockOf(2*most)))
		require.NoError(t, reader.Await())
		event, _ := reader.Next()
		require.NotNil(t, event)
	}
	require.ErrorIs(t, stuck.Await(), pubsub.ErrOutOfCapacity)
	event, _ := stuck.Next()
	require.Nil(t, event, "it keeps no block")
	require.Equal(t, 10, headers.Behind())

	require.Equal(t, 1, feed.Subscriptions("stuck"))
	_, err := feed.Subscribe("stuck", query.MustCompile("tm.event='NewBlockHeader'"), most)
	require.ErrorIs(t, err, pubsub.ErrAlreadySubscribed)
	require.NoError(t, subscribe("stuck", "NewBlock").Err())
	require.ErrorIs(t, feed.Unsubscribe("stuck", query.MustCompile("tm.event = 'Tx'")), pubsub.ErrSubscriptionNotFound)
	require.NoError(t, feed.Unsubscribe("stuck", nil))
	require.ErrorIs(t, headers.Await(), pubsub.ErrUnsubscribed)
}

func TestABlockThatHasNothingForAWalletCostsItOneLook(t *testing.T) {
	var feed Feed
	wallet, err := feed.Subscribe("", query.MustCompile("tm.event = 'Tx' AND transfer.recipient = 'c'"), 1<<20)
	require.NoError(t, err)
	require.NoError(t, feed.PublishBlock(blockOf(1)))
	require.Equal(t, 3, wallet.Behind())
	wallet.Next()
	require.Zero(t, wallet.Behind())
}
