package outcome

import (
	"fmt"
	"testing"
	"testing/synctest"

	dbm "github.com/cometbft/cometbft-db"
	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/libs/pubsub"
	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
	"example.org/changeover/node/internal/tip"
)

// atBlock5 has committed that block, which is not vouched for yet.
func atBlock5(t *testing.T, feedsIndexer bool) (*Events, *cmttypes.EventBus) {
	bus, chain := cmttypes.NewEventBus(), tip.New(4)
	require.NoError(t, bus.Start())
	t.Cleanup(func() { require.NoError(t, bus.Stop()) })
	chain.Executing(5)
	chain.Commit(tip.Block{Height: 5})
	events, err := NewEvents(bus, feedsIndexer, chain)
	require.NoError(t, err)
	return events, bus
}

// listen returns a function that gives the kinds of event that have come since its last call.
func listen(t *testing.T, bus *cmttypes.EventBus, name string) func() []string {
	subscription, err := bus.Subscribe(t.Context(), name, query.All, 100)
	require.NoError(t, err)
	return func() (kinds []string) {
		for synctest.Wait(); len(subscription.Out()) > 0; {
			kinds = append(kinds, (<-subscription.Out()).Events()[cmttypes.EventTypeKey]...)
		}
		return kinds
	}
}

// subscribe is as listen, for a client.
func subscribe(t *testing.T, events *Events, name string) func() []string {
	subscription, err := events.Feed.Subscribe(name, query.MustCompile("tm.event EXISTS"), 1<<20)
	require.NoError(t, err)
	return func() (kinds []string) {
		for synctest.Wait(); subscription.Behind() > 0; {
			event, _ := subscription.Next()
			kinds = append(kinds, event.Attributes()[cmttypes.EventTypeKey]...)
		}
		return kinds
	}
}

func TestASubscriberThatNeverReadsHoldsUpNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		events, own := atBlock5(t, false)
		events.tip.Vouch(5)
		stuck, err := events.Feed.Subscribe("stuck", query.MustCompile("tx.height > 9"), 1<<20)
		require.NoError(t, err)
		for range 100 * blocksQueued {
			require.NoError(t, own.PublishEventVote(cmttypes.EventDataVote{}))
			require.NoError(t, events.PublishEventNewBlock(cmttypes.EventDataNewBlock{
				Block:               &cmttypes.Block{Header: cmttypes.Header{Height: 5}, Data: cmttypes.Data{Txs: cmttypes.Txs{make([]byte, 10<<10)}}},
				ResultFinalizeBlock: abci.ResponseFinalizeBlock{TxResults: []*abci.ExecTxResult{{}}},
			}))
		}
		require.ErrorIs(t, stuck.Await(), pubsub.ErrOutOfCapacity)
	})
}

func TestWhoeverSubscribesBeforeABlockIsVouchedForHearsAllOfItThen(t *testing.T) {
	block := cmttypes.EventDataNewBlock{
		Block: &cmttypes.Block{Header: cmttypes.Header{Height: 5}, Data: cmttypes.Data{Txs: cmttypes.Txs{{1}, {2}}}},
		ResultFinalizeBlock: abci.ResponseFinalizeBlock{
			TxResults: []*abci.ExecTxResult{{}, {}}, ValidatorUpdates: []abci.ValidatorUpdate{abci.Ed25519ValidatorUpdate(make([]byte, 32), 1)},
		},
	}
	block.Block.Evidence.Evidence = cmttypes.EvidenceList{&cmttypes.DuplicateVoteEvidence{}}
	for _, feedsIndexer := range []bool{false, true} {
		t.Run(fmt.Sprint("with an indexer: ", feedsIndexer), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				events, own := atBlock5(t, feedsIndexer)
				early, indexer := subscribe(t, events, "early"), listen(t, own, "indexer")
				require.NoError(t, events.PublishEventNewBlock(block))
				require.NoError(t, events.PublishEventTx(cmttypes.EventDataTx{}))
				require.NoError(t, own.PublishEventVote(cmttypes.EventDataVote{}))
				require.Equal(t, []string{"Vote"}, early())
				if feedsIndexer {
					require.Equal(t, []string{"NewBlock", "Tx", "Vote"}, indexer())
				}

				late := subscribe(t, events, "late")
				events.tip.Vouch(5)
				all := []string{"NewBlock", "NewBlockHeader", "NewBlockEvents", "NewEvidence", "Tx", "Tx", "ValidatorSetUpdates"}
				require.Equal(t, all, early())
				require.Equal(t, all, late())
			})
		})
	}
}

func TestNobodyMaySubscribeBeforeABlockWhoseEventsAreLost(t *testing.T) {
	events, _ := atBlock5(t, false)
	events.Resume(comet.NewStateStore(dbm.NewMemDB(), comet.StateStoreOptions{}), comet.NewBlockStore(dbm.NewMemDB()))
	require.ErrorIs(t, events.AdmitSubscriber(), tip.ErrCatchingUp)
	events.tip.Vouch(5)
	require.NoError(t, events.AdmitSubscriber())
}
