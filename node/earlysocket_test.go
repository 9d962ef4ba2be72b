package node_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 2))
	require.Equal(t, []string{"", ""}, validator.errorsBySocket(larkspurtest.Payment(t, people, 1, 0, 1), larkspurtest.Payment(t, people, 1, 0, 0)))
}

// errorsBySocket sends all before it reads any answer.
func (p *process) errorsBySocket(txs ...[]byte) (failures []string) {
	socket, response, err := websocket.DefaultDialer.DialContext(p.t.Context(), "ws://"+strings.TrimPrefix(p.config.RPC.ListenAddress, "tcp://")+"/websocket", nil)
	require.NoError(p.t, err)
	defer response.Body.Close()
	defer socket.Close()
	for i, tx := range txs {
		require.NoError(p.t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": i, "method": "broadcast_tx_sync", "params": map[string][]byte{"tx": tx}}))
	}
	for range txs {
		var answer struct{ Error json.RawMessage }
		require.NoError(p.t, socket.ReadJSON(&answer))
		failures = append(failures, string(answer.Error))
	}
	return failures
}

func TestASocketsCallsWaitOnlyOnceForAMempoolThatStaysFull(t *testing.T) {
	behindBothMempools(t, 1, 1, func(t *testing.T, nodes []*process) {
		validator, entry := nodes[0], nodes[1]
		entry.config.Mempool.Size = 10
		start(nodes...)
		stall(validator, entry)
		for from := uint64(20); !strings.Contains(entry.hasten(payment(t, from)).Error(), "no room"); from++ {
			require.Less(t, from, uint64(40))
		}
		var txs [][]byte
		for from := range uint64(10) {
			txs = append(txs, payment(t, 1+from))
		}
		began := time.Now()
		for _, failure := range entry.errorsBySocket(txs...) {
			require.Contains(t, failure, "no room")
		}
		require.Less(t, time.Since(began), time.Minute, "each waits in its turn")
	})
}
