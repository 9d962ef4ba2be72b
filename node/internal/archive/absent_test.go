package archive

import (
	"net/http"
	"strings"
	"testing"
	"time"

	rpchttp "github.com/cometbft/cometbft/rpc/client/http"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// namingQuery is the least that names a packet. Couriers and other nodes ask so.
func namingQuery(p Packet) string { return packetQuery(p.event().Type, p.ID, p.ID) }

type hermesTransport struct{}

func (hermesTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("User-Agent", "hermes/1.11.0")
	return http.DefaultTransport.RoundTrip(request)
}

func (n *testNode) askAsHermes() {
	n.rpc = must(rpchttp.NewWithClient(n.rpc.Remote(), "/websocket", &http.Client{Transport: hermesTransport{}}))
}

// requireLacking checks that both searches fail for a packet, however it is named, and that Hermes alone gets a stand-in.
func (n *testNode) requireLacking(p Packet, says string) {
	t := n.t
	t.Helper()
	for _, query := range []string{hermesQuery(p), namingQuery(p)} {
		require.ErrorContains(t, n.searchError(query), says, query)
		_, err := n.rpc.BlockSearch(t.Context(), query, nil, nil, "")
		require.ErrorContains(t, err, says, query)
	}
	defer func(usual *rpchttp.HTTP) { n.rpc = usual }(n.rpc)
	n.askAsHermes()
	found := n.searchTxs(hermesQuery(p))
	require.Len(t, found, 1)
	require.Equal(t, absentLog, found[0].TxResult.Log)
	require.Empty(t, found[0].TxResult.Events)
	require.Empty(t, must(n.rpc.BlockSearch(t.Context(), hermesQuery(p), nil, nil, "")).Blocks)
}

// Nobody has carried the acknowledgement back. Hermes ends a round of clearing at the first search that fails.
func TestARelayersSearchForAnOldAcknowledgementDoesNotFail(t *testing.T) {
	old, uncleared := newChain(t, 500*time.Millisecond).start(), testPacket(true, 1)
	at := old.submit(deliveryTx(uncleared))
	eventually(t, "expiry", func() bool { return old.archive.Extent().Lowest > at+30 })
	old.prune()
	joiner, query := old.snapshot().impatient().start(old).complete(), hermesQuery(uncleared)
	require.ErrorContains(t, joiner.searchError(query), errGivenUp.Error(), "it may be in no transaction")
	_, err := joiner.rpc.BlockSearch(t.Context(), query, nil, nil, "")
	require.ErrorContains(t, err, errGivenUp.Error(), "a block may have emitted it")

	joiner.askAsHermes()
	require.NoError(t, joiner.searchError(query))
	_, err = joiner.rpc.BlockSearch(t.Context(), query, nil, nil, "")
	require.NoError(t, err)

	found := joiner.searchTxs(query)
	require.Len(t, found, 1, "it was written, so the answer is not that there is none")
	require.Equal(t, absentLog, found[0].TxResult.Log)
	require.Empty(t, found[0].TxResult.Events)
	require.Equal(t, make([]byte, 32), found[0].Hash.Bytes())

	for _, other := range []string{
		namingQuery(uncleared),
		query + " AND write_acknowledgement.packet_ack_hex='00'",
		query + " AND tx.height>=2",
		strings.Replace(query, testRoute.CounterpartyChannel, "channel-99", 1),
	} {
		require.ErrorContains(t, joiner.searchError(other), errGivenUp.Error(), other)
	}
}

// In each round Hermes asks for the oldest that are uncleared, up to its clear_limit. It reaches the next only once it has cleared one.
func TestHermesGetsPastManyPacketsThatTheNodeLacks(t *testing.T) {
	if knownbug.Open(t, "C74", "Hermes can clear none") {
		return
	}
	const clearLimit = 50
	old := newChain(t, 500*time.Millisecond).start()
	var at int64
	for i := range uint64(clearLimit) {
		at = old.submit(deliveryTx(testPacket(true, i+1)))
	}
	eventually(t, "expiry", func() bool { return old.archive.Extent().Lowest > at+30 })
	old.prune()
	joiner, events := old.snapshot().impatient().start(old).complete(), 0
	joiner.askAsHermes()
	for i := range uint64(clearLimit) {
		for _, tx := range joiner.searchTxs(hermesQuery(testPacket(true, i+1))) {
			events += len(tx.TxResult.Events)
		}
	}
	require.NotZero(t, events, "Hermes can clear none")
}
