package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// namingQuery is the least that names a packet. Couriers and other nodes ask so.
func namingQuery(p Packet) string { return packetQuery(p.event().Type, p.ID, p.ID) }

// Nobody has carried the acknowledgement back. Hermes ends a round of clearing at the first search that fails.
func TestARelayersSearchForAnOldAcknowledgementDoesNotFail(t *testing.T) {
	old, uncleared := newChain(t, 500*time.Millisecond).start(), testPacket(true, 1)
	at := old.submit(deliveryTx(uncleared))
	eventually(t, "expiry", func() bool { return old.archive.Extent().Lowest > at+30 })
	old.prune()
	joiner, query := old.snapshot().impatient().start(old).complete(), hermesQuery(uncleared)
	require.NoError(t, joiner.searchError(query))
	_, err := joiner.rpc.BlockSearch(t.Context(), query, nil, nil, "")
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
