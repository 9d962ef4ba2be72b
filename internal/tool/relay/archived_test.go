package relay

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	abci "github.com/cometbft/cometbft/abci/types"
	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
)

var (
	archivedLane  = lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-0"}, to: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-0"}}
	namedSequence = regexp.MustCompile(`^(\w+)\.packet_sequence='(\d+)'`)
)

// archive is a node of ours that has pruned its blocks. It finds one event at a time, by its sequence, and refuses all else.
type archive struct {
	data  func(sequence int) string // of a packet, in hex; empty if it lacks that one
	calls atomic.Int64
}

func (a *archive) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call struct {
		ID     json.RawMessage
		Params struct{ Query string }
	}
	_ = json.NewDecoder(r.Body).Decode(&call)
	a.calls.Add(1)
	answer := map[string]any{"jsonrpc": "2.0", "id": call.ID, "error": map[string]any{"code": -32603, "message": "the index lacks that block"}}
	if named := namedSequence.FindStringSubmatch(call.Params.Query); named != nil {
		if sequence, _ := strconv.Atoi(named[2]); a.data(sequence) != "" {
			tx := map[string]any{"height": fmt.Sprint(sequence), "tx_result": map[string]any{"events": a.event(named[1], sequence)}}
			answer = map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": map[string]any{"total_count": "1", "txs": []any{tx}}}
		}
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (a *archive) event(kind string, sequence int) []abci.Event {
	return eventOf(kind, map[string]string{
		channeltypes.AttributeKeySequence: fmt.Sprint(sequence), channeltypes.AttributeKeyDataHex: a.data(sequence),
		channeltypes.AttributeKeyTimeoutHeight: "1-5", channeltypes.AttributeKeyTimeoutTimestamp: "5",
		channeltypes.AttributeKeySrcPort: "transfer", channeltypes.AttributeKeySrcChannel: "channel-0",
		channeltypes.AttributeKeyDstPort: "transfer", channeltypes.AttributeKeyDstChannel: "channel-0",
	})
}

// onePass seeks so many events as one pass does, and counts those that are held once all that it began has ended. The true packets' data is 01.
func (a *archive) onePass(t *testing.T, keyOf func(uint64) eventKey, packets int) (held int) {
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	chain, err := ibcclient.Dial("alder-1", server.URL)
	require.NoError(t, err)
	cache, of := newEventCache(chain, Options{}), sends{archivedLane.from, archivedLane.to, commitments{}}
	truth := packetsIn((&archive{data: func(int) string { return "01" }}).event(channeltypes.EventTypeSendPacket, 1))[archivedLane.sendOnFrom(1)]
	var sequences []uint64
	for sequence := range uint64(packets) {
		sequences, of.committed[sequence+1] = append(sequences, sequence+1), truth.commitment
	}
	_, _ = cache.fetch(t.Context(), archivedLane.from, keyOf, sequences, of.fit, &of)
	for _, w := range cache.walks {
		<-w.done
	}
	for _, sequence := range sequences {
		if cache.entry(keyOf(sequence)).found {
			held++
		}
	}
	return held
}

// Until a packet is found its deadline is unknown, so the most urgent can go first only once all are.
func TestOnePassFindsAWholeBacklogInAnArchive(t *testing.T) {
	t.Parallel()
	const packets = 5 * searchesPerFetch
	for _, keyOf := range []func(uint64) eventKey{archivedLane.sendOnFrom, archivedLane.ackOnFrom} {
		a := &archive{data: func(int) string { return "01" }}
		require.Equal(t, packets, a.onePass(t, keyOf, packets))
		require.LessOrEqual(t, a.calls.Load(), int64(packets+3), "one for each, two for the heights, and one to learn that those cannot be searched")
	}
}

func TestAWalkGoesPastAFewPacketsThatAnArchiveLacks(t *testing.T) {
	t.Parallel()
	const packets = 5 * searchesPerFetch
	a := &archive{data: func(sequence int) string { return map[bool]string{true: "01"}[sequence%100 != 1] }}
	require.Equal(t, packets*99/100, a.onePass(t, archivedLane.sendOnFrom, packets))
}

func TestAWalkSoonLeavesAnEndpointThatMakesPacketsUp(t *testing.T) {
	t.Parallel()
	a := &archive{data: func(int) string { return "02" }}
	require.LessOrEqual(t, a.onePass(t, archivedLane.sendOnFrom, 10*searchesPerFetch), searchesPerFetch, "only single searches keep what does not fit")
	require.Less(t, a.calls.Load(), int64(2*searchesPerFetch))
}
