package outcome

import (
	"testing"

	"github.com/cometbft/cometbft/libs/pubsub/query"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestTransactionsArePublishedUnlessEverySubscriptionIsKnownToBeForSomethingElse(t *testing.T) {
	bus := cmttypes.NewEventBus()
	require.NoError(t, bus.Start())
	defer func() { require.NoError(t, bus.Stop()) }()
	l := &Listeners{bus: bus, others: map[string]int{}}
	unseen := func(client, text string) {
		_, err := bus.Subscribe(t.Context(), client, query.MustCompile(text))
		require.NoError(t, err)
	}
	subscribe := func(client, text string) {
		defer l.Subscribing(client, text)()
		unseen(client, text)
	}
	const headers, votes, txs = "tm.event = 'NewBlockHeader'", "tm.event = 'Vote'", "tm.event = 'Tx'"
	subscribe("wallet", headers)
	subscribe("wallet", votes)
	require.False(t, l.wantTxs())

	for name, begin := range map[string]func(){
		"by the RPC":             func() { subscribe("other", txs) },
		"with no kind named":     func() { subscribe("other", "transfer.sender = 'a'") },
		"before another":         func() { subscribe("other", txs); subscribe("other", headers) },
		"after another":          func() { subscribe("other", headers); subscribe("other", txs) },
		"inside the node":        func() { unseen("other", txs) },
		"by broadcast_tx_commit": func() { subscribe("other", headers); unseen("other", txs) },
	} {
		begin()
		require.True(t, l.wantTxs(), name)
		require.NoError(t, bus.UnsubscribeAll(t.Context(), "other"))
		require.False(t, l.wantTxs(), name)
	}
}

// everyBlock has an empty one at each height.
type everyBlock struct{ comet.Blocks }

func (everyBlock) LoadBlock(height int64) *cmttypes.Block {
	return &cmttypes.Block{Header: cmttypes.Header{Height: height}}
}

func TestOnlyTheBlockThatWasAskedForIsRemembered(t *testing.T) {
	events, stored := &Events{}, everyBlock{}
	published := &cmttypes.Block{Header: cmttypes.Header{Height: 5}}
	events.placeOf(5).Store(published)
	blocks := events.Remembered(stored)
	require.Same(t, published, blocks.LoadBlock(5))
	for _, height := range []int64{4, 5 + int64(len(events.latest))} {
		require.Equal(t, stored.LoadBlock(height), blocks.LoadBlock(height))
	}
}
