package rpc

import (
	"testing"
	"testing/synctest"

	abci "github.com/cometbft/cometbft/abci/types"
	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/node/internal/tip"
)

// ownSubscriber has been sent the events of so many transactions of block 5, which is not vouched for yet.
func ownSubscriber(t *testing.T, txs int, fail func(error)) (Subscribing, <-chan coretypes.ResultEvent) {
	s := Subscribing{Bus: cmttypes.NewEventBus(), Tip: tip.New(4), Fail: fail}
	s.Tip.Executing(5)
	s.Tip.Commit(tip.Block{Height: 5})
	require.NoError(t, s.Bus.Start())
	t.Cleanup(func() { require.NoError(t, s.Bus.Stop()) })
	events, err := s.Subscribe(t.Context(), "a server", "tm.event='Tx'", 1)
	require.NoError(t, err)
	for i := range uint32(txs) {
		require.NoError(t, s.Bus.PublishEventTx(cmttypes.EventDataTx{TxResult: abci.TxResult{Height: 5, Index: i}}))
	}
	synctest.Wait()
	return s, events
}

func TestAChainsOwnServerHearsAllOfABlockOnceItIsVouchedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const txs = 2 * burstEvents
		s, events := ownSubscriber(t, txs, func(err error) { t.Error(err) })
		select {
		case <-events:
			t.Fatal("it heard of a block that nobody has vouched for")
		default:
		}
		s.Tip.Vouch(5)
		for i := range uint32(txs) {
			require.Equal(t, i, (<-events).Data.(cmttypes.EventDataTx).Index)
		}
	})
}

func TestAServerThatDoesNotReadIsStoppedAndHoldsUpNoBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failures []error
		ownSubscriber(t, mostUnread+2, func(err error) { failures = append(failures, err) })
		require.Equal(t, []error{ErrUnread}, failures)
	})
}
