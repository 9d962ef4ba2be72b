package node_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket(t *testing.T) {
	if knownbug.Open(t, "V71", "lacks an earlier transaction") {
		return
	}
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 2))
	socket, response, err := websocket.DefaultDialer.DialContext(t.Context(), "ws://"+strings.TrimPrefix(validator.config.RPC.ListenAddress, "tcp://")+"/websocket", nil)
	require.NoError(t, err)
	defer response.Body.Close()
	defer socket.Close()
	for _, sequence := range []uint64{1, 0} {
		params := map[string][]byte{"tx": larkspurtest.Payment(t, people, 1, 0, sequence)}
		require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": sequence, "method": "broadcast_tx_sync", "params": params}))
	}
	for range 2 {
		var answer struct{ Error json.RawMessage }
		require.NoError(t, socket.ReadJSON(&answer))
		require.Empty(t, string(answer.Error))
	}
}
