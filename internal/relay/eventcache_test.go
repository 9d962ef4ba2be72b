package relay

import (
	"encoding/hex"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	channeltypes "github.com/cosmos/ibc-go/v10/modules/core/04-channel/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/ibcclient"
	"example.org/changeover/internal/testport"
)

// acknowledging is an endpoint that answers every search with one transaction, in which two packets got this acknowledgement.
func acknowledging(t *testing.T, ack string) string {
	var events []any
	for _, sequence := range []string{"1", "2"} {
		events = append(events, eventOf(channeltypes.EventTypeWriteAck, map[string]string{
			channeltypes.AttributeKeySequence: sequence, channeltypes.AttributeKeyDataHex: "01", channeltypes.AttributeKeyAckHex: hex.EncodeToString([]byte(ack)),
			channeltypes.AttributeKeyTimeoutHeight: "1-5", channeltypes.AttributeKeyTimeoutTimestamp: "5",
			channeltypes.AttributeKeySrcPort: "transfer", channeltypes.AttributeKeySrcChannel: "channel-0",
			channeltypes.AttributeKeyDstPort: "transfer", channeltypes.AttributeKeyDstChannel: "channel-1",
		})[0])
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct{ ID json.RawMessage }
		if json.NewDecoder(r.Body).Decode(&call) == nil {
			_ = json.NewEncoder(w).Encode(map[string]any{"jsonrpc": "2.0", "id": call.ID, "result": map[string]any{
				"total_count": "1", "txs": []any{map[string]any{"height": "5", "tx_result": map[string]any{"events": events}}},
			}})
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// It is always the liar's turn, and it repeats the forgery with whatever else it is asked.
func TestAnEventThatHasFailedIsSoughtOfEachEndpointInTurn(t *testing.T) {
	t.Parallel()
	chain, err := ibcclient.Dial("alder-1", acknowledging(t, "forged"), testport.Reserve(t), acknowledging(t, "true"))
	require.NoError(t, err)
	cache, l := newEventCache(chain, Options{}), lane{protocol: classic{}, from: ibcclient.ChannelEnd{Port: "transfer", ID: "channel-1"}}
	failures := 0
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "it is no longer sought")
		chain.Leave(2)
		_, err := cache.search(t.Context(), l.ackOnFrom(2), l.from)
		require.NoError(t, err)
		known, _ := cache.fetch(t.Context(), l.from, l.ackOnFrom, []uint64{1}, func(packet) bool { return true })
		switch p, found := known(1); {
		case found && string(p.ack) == "true":
			return
		case found:
			failures++
			require.LessOrEqual(t, failures, chain.Endpoints(), "the forgery is tried again and again")
			cache.forget(l.ackOnFrom(1))
		}
	}
}
