package node_test

import (
	"encoding/json"
	"strings"
	"testing"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

func TestAnEarlyPaymentDoesNotKeepItsPredecessorOffAWebsocket(t *testing.T) {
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

func TestABatchMayListAnAccountsPaymentsInAnyOrder(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 2))
	batch := validator.NewBatch()
	var txs cmttypes.Txs
	for _, sent := range [][2]uint64{{3, 0}, {1, 2}, {3, 2}, {1, 1}, {3, 1}, {1, 0}} {
		txs = append(txs, larkspurtest.Payment(t, people, sent[0], 0, sent[1]))
		_, err := batch.BroadcastTxSync(t.Context(), txs[len(txs)-1])
		require.NoError(t, err)
	}
	answers, err := batch.Send(t.Context())
	require.NoError(t, err)
	for i, tx := range txs {
		answer := answers[i].(*coretypes.ResultBroadcastTx)
		require.Zero(t, answer.Code)
		require.EqualValues(t, tx.Hash(), answer.Hash)
	}
}

func TestTwoBatchesDoNotWaitForEachOther(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 3))
	var batches errgroup.Group
	for _, accounts := range [][2]uint64{{1, 2}, {2, 1}} {
		batch := validator.NewBatch()
		for i, account := range accounts {
			_, err := batch.BroadcastTxSync(t.Context(), larkspurtest.Payment(t, people, account, 0, uint64(1-i)))
			require.NoError(t, err)
		}
		batches.Go(func() error {
			_, err := batch.Send(t.Context())
			return err
		})
	}
	require.NoError(t, batches.Wait())
}
