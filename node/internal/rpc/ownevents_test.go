package rpc

import (
	"testing"
	"testing/synctest"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/feed"
)

// ownSubscriber has been sent the events of so many transactions of block 5.
func ownSubscriber(t *testing.T, txs int, fail func(error)) <-chan coretypes.ResultEvent {
	s := Subscribing{Feed: &feed.Feed{}, Fail: fail}
	t.Cleanup(func() { _ = s.UnsubscribeAll(t.Context(), "a server") }) // it may have ended
	events, err := s.Subscribe(t.Context(), "a server", "tm.event='Tx'", 1)
	require.NoError(t, err)
	for i := range uint32(txs) {
		s.Feed.Publish(cmttypes.EventTx, cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 5, Index: i}})
	}
	synctest.Wait()
	return events
}

func TestAChainsOwnServerHearsAllOfABlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const txs = 1 << 15
		events := ownSubscriber(t, txs, func(err error) { t.Error(err) })
		for i := range uint32(txs) {
			require.Equal(t, i, (<-events).Data.(cmttypes.EventDataTx).Index)
		}
	})
}

func TestAServerThatDoesNotReadIsStoppedAndHoldsUpNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures []error
		ownSubscriber(t, mostUnread/512+3, func(err error) { failures = append(failures, err) })
		require.Equal(t, []error{ErrUnread}, failures)
	})
}
