//go:build slow

package main

import (
	"encoding/json"
	"math/big"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// busyContract logs 10,000 times in each call.
const busyContract, logsPerCall = "601280600b6000396000f3" + "6127105b60006000a0600190038060035700", 10_000

// cosmos/evm keeps the last 67,584 logs of all contracts.
func TestAFilterOrSubscriptionThatFallsBehindEndsAndSkipsNothing(t *testing.T) {
	t.Parallel()
	validator := startAlone(newProcess(t, sound, "evm-1"))
	c := loggingChain{ethereumAt(validator), validator, crypto.CreateAddress(senderAddress(0), 0)}
	c.commit(t, c.sign(t, 0, nil, 1e10, common.FromHex(loggingContract)))
	busy := c.commit(t, c.sign(t, 1, nil, 1e10, common.FromHex(busyContract)))[0].ContractAddress
	calls, quiet := c.Client.Client(), map[string]any{"address": c.contract}
	var prompt, tardy string
	require.NoError(t, calls.Call(&prompt, "eth_newFilter", quiet))
	require.NoError(t, calls.Call(&tardy, "eth_newFilter", quiet))
	var polled []ethtypes.Log
	poll := func() {
		var logs []ethtypes.Log
		require.NoError(t, calls.Call(&logs, "eth_getFilterChanges", prompt))
		polled = append(polled, logs...)
	}
	reader, sleeper := subscribe[ethtypes.Log](validator, "logs", quiet), openSocket(validator)
	require.NoError(t, sleeper.NetConn().(*net.TCPConn).SetReadBuffer(1<<16))
	ask(t, sleeper, "eth_subscribe", "logs")

	const busyCalls = 11
	first := c.commit(t, c.sign(t, 0, &c.contract, 1e10, nil))[0]
	for nonce := range uint64(busyCalls) {
		unsigned := &ethtypes.LegacyTx{Nonce: nonce, To: &busy, Gas: 5_000_000, GasPrice: big.NewInt(1e10)}
		receipts := c.commit(t, ethtypes.MustSignNewTx(senderKey(2), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), unsigned))
		require.Len(t, receipts[0].Logs, logsPerCall)
		poll()
	}
	last := c.commit(t, c.sign(t, 0, &c.contract, 1e10, nil))[0]
	await(t, "the last log", func() bool { poll(); return len(polled) >= 2 })
	both := []common.Hash{first.TxHash, last.TxHash}
	assert.Equal(t, both, []common.Hash{polled[0].TxHash, polled[1].TxHash})
	assert.Equal(t, both, []common.Hash{receive(t, reader).TxHash, receive(t, reader).TxHash})

	assert.ErrorContains(t, calls.Call(new(any), "eth_getFilterChanges", tardy), "fallen behind")
	assert.ErrorContains(t, calls.Call(new(any), "eth_getFilterChanges", tardy), "not found")
	for count := 1; ; count++ {
		var notice struct{ Params struct{ Result ethtypes.Log } }
		if err := sleeper.ReadJSON(&notice); err != nil {
			require.ErrorContains(t, err, "fallen behind")
			return
		} else if notice.Params.Result.TxHash == last.TxHash {
			require.Equal(t, busyCalls*logsPerCall+2, count, "logs were skipped")
			return
		}
	}
}

func openSocket(p *process) *websocket.Conn {
	socket, response, err := websocket.DefaultDialer.Dial("ws://"+p.webSocket, nil)
	require.NoError(p.t, err)
	p.t.Cleanup(func() { _, _ = response.Body.Close(), socket.Close() })
	require.NoError(p.t, socket.SetReadDeadline(time.Now().Add(5*patience)))
	return socket
}

type socketAnswer struct {
	ID, Result any
	Error      json.RawMessage
}

// ask passes over notifications.
func ask(t *testing.T, socket *websocket.Conn, method string, params ...any) socketAnswer {
	require.NoError(t, socket.WriteJSON(map[string]any{"jsonrpc": "2.0", "id": 7, "method": method, "params": params}))
	for {
		var answer socketAnswer
		if require.NoError(t, socket.ReadJSON(&answer)); answer.ID != nil || answer.Error != nil {
			return answer
		}
	}
}

func TestEachKindOfFilterAndSubscriptionIsServed(t *testing.T) {
	t.Parallel()
	validator := startAlone(newProcess(t, sound, "evm-1"))
	c, socket := loggingChain{Client: ethereumAt(validator)}, openSocket(validator)
	assert.NotEmpty(t, ask(t, socket, "eth_blockNumber").Result)
	for _, params := range [][]any{nil, {1}, {"syncing"}, {"logs", 1}, {"logs", map[string]any{"address": 1}}} {
		assert.NotEmpty(t, ask(t, socket, "eth_subscribe", params...).Error, params)
	}
	id := ask(t, socket, "eth_subscribe", "newHeads").Result
	assert.Equal(t, true, ask(t, socket, "eth_unsubscribe", id).Result)
	assert.Equal(t, false, ask(t, socket, "eth_unsubscribe", id).Result)

	var blocks, hashes string
	require.NoError(t, c.Client.Client().Call(&blocks, "eth_newBlockFilter"))
	require.NoError(t, c.Client.Client().Call(&hashes, "eth_newPendingTransactionFilter"))
	pending := subscribe[common.Hash](validator, "newPendingTransactions")
	receipt := c.commit(t, signedTransfer(0, 0))[0]
	assert.Equal(t, receipt.TxHash, receive(t, pending))
	for filter, sought := range map[string]common.Hash{blocks: receipt.BlockHash, hashes: receipt.TxHash} {
		await(t, "the filter's change", func() bool {
			var changes []common.Hash
			require.NoError(t, c.Client.Client().Call(&changes, "eth_getFilterChanges", filter))
			return slices.Contains(changes, sought)
		})
	}
}
