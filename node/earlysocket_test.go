package node_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	coretypes "github.com/cometbft/cometbft/rpc/core/types"
	cmttypes "github.com/cometbft/cometbft/types"
	sdk "github.com/cosmos/cosmos-sdk/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/larkspur"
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
		stall(validator, entry, nil)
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

// By sequence alone, the second account's payment would come first, and fail.
func TestABatchKeepsAPaymentAfterTheOneThatFundsIt(t *testing.T) {
	validator := newNetwork(t, 1, 0)[0]
	start(validator)
	validator.submit(payment(t, 3))
	send := func(from, to, sequence uint64, amount int64) cmttypes.Tx {
		return larkspurtest.Tx(t, people, from, sequence, banktypes.NewMsgSend(people.Address(from), people.Address(to), sdk.NewCoins(sdk.NewInt64Coin(larkspur.Denom, amount))))
	}
	batch, txs := validator.NewBatch(), cmttypes.Txs{send(1, 2, 1, people.Balance/2), send(2, 0, 0, people.Balance*5/4), send(1, 0, 0, 1)}
	for _, tx := range txs {
		_, err := batch.BroadcastTxSync(t.Context(), tx)
		require.NoError(t, err)
	}
	_, err := batch.Send(t.Context())
	require.NoError(t, err)
	validator.awaitAllSaved(txs)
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
