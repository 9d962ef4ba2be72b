//go:build slow

package main

import (
	"os"
	"testing"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANewHeadHasItsBlocksHash(t *testing.T) {
	t.Parallel()
	validator := startAlone(newProcess(t, sound, "evm-1"))
	heads := subscribe[map[string]any](validator, "newHeads")
	typed := subscribe[ethtypes.Header](validator, "newHeads")
	c := loggingChain{ethereumAt(validator), validator, crypto.CreateAddress(senderAddress(0), 0)}
	c.commit(t, c.sign(t, 0, nil, 1e10, common.FromHex(loggingContract)))
	last := c.commit(t, c.sign(t, 0, &c.contract, 1e10, nil))[0].BlockHash.Hex()
	for parent := receive(t, heads); parent["hash"] != last; {
		head := receive(t, heads)
		require.Subset(t, answerOf(validator, "eth_getBlockByNumber", head["number"], false), head)
		require.Equal(t, answerOf(validator, "eth_getHeaderByHash", head["hash"]), head)
		require.Equal(t, parent["hash"], head["parentHash"])
		parent = head
	}
	require.Equal(t, common.Address(validator.payee), receive(t, typed).Coinbase)

	for origin, allowed := range map[string]bool{"http://localhost:3000": true, "https://example.org": false} {
		socket, err := ethrpc.DialWebsocket(t.Context(), "ws://"+validator.webSocket, origin)
		if assert.Equal(t, allowed, err == nil, origin); err == nil {
			socket.Close()
		}
	}
}

func TestPruningDoesNotChangeABlocksMiner(t *testing.T) {
	t.Parallel()
	const apis = "--json-rpc.api=eth,debug"
	validator := startAlone(newProcess(t, minersUnrecorded, "evm-1"), apis)
	validator.kill()
	validator.build = sound
	validator.start("start", apis)
	validator.awaitHeight(6)
	c := loggingChain{Client: ethereumAt(validator)}
	receipt := c.commit(t, c.sign(t, 0, &recipient, 1e10, nil))[0]
	height, number := receipt.BlockNumber, hexutil.EncodeBig(receipt.BlockNumber)
	answers := func() []any {
		var raw string
		require.NoError(t, c.Client.Client().Call(&raw, "debug_getRawBlock", number))
		return []any{
			answerOf(validator, "eth_getBlockByNumber", number, true), answerOf(validator, "eth_getBlockByHash", receipt.BlockHash, false),
			answerOf(validator, "eth_getHeaderByNumber", number), answerOf(validator, "eth_getHeaderByHash", receipt.BlockHash),
			answerOf(validator, "eth_getTransactionReceipt", receipt.TxHash), raw,
		}
	}
	before := answers()
	unrecorded := answerOf(validator, "eth_getHeaderByNumber", "0x2")
	require.Equal(t, hexutil.Encode(validator.payee), unrecorded["miner"])

	validator.kill()
	validator.start("start", apis, "--pruning=everything", "--state-sync.snapshot-interval=0")
	validator.awaitHeight(height.Int64() + 3)
	await(t, "the state to be pruned", func() bool {
		_, old := c.BalanceAt(t.Context(), senderAddress(0), height)
		return says(old, "failed to load state")
	})
	assert.Equal(t, before, answers())
	assert.Equal(t, hexutil.Encode(validator.payee), answerOf(validator, "eth_getHeaderByNumber", number)["miner"])
	for method, args := range map[string][]any{
		"eth_getBlockByNumber": {"0x2", false}, "eth_getBlockByHash": {unrecorded["hash"], false},
		"eth_getHeaderByNumber": {"0x2"}, "eth_getHeaderByHash": {unrecorded["hash"]}, "debug_getRawBlock": {"0x2"},
	} {
		assert.ErrorContains(t, c.Client.Client().Call(nil, method, args...), "failed to get miner", method)
	}
}

func TestANodeThatDiscardsResultsNumbersLogsAsOthersDo(t *testing.T) {
	t.Parallel()
	validator, discarder := newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, discarder)
	genesis, err := os.ReadFile(startAlone(validator).config.GenesisFile())
	require.NoError(t, err)
	discarder.write("config/genesis.json", string(genesis))
	discarder.config.Storage.DiscardABCIResponses = true
	discarder.start("start")
	discarder.awaitHeight(validator.height() + 3)

	c := loggingChain{ethereumAt(validator), validator, crypto.CreateAddress(senderAddress(0), 0)}
	c.commit(t, c.sign(t, 0, nil, 1e10, common.FromHex(loggingContract)))
	streamed := subscribe[ethtypes.Log](discarder, "logs", map[string]any{"address": c.contract})
	module := common.Address(authtypes.NewModuleAddress(authtypes.FeeCollectorName))
	await(t, "a block with a call after a failed payment", func() bool {
		call := c.commit(t, c.sign(t, 2, &module, 2e10, nil), c.sign(t, 3, &c.contract, 1e10, nil))[1]
		log := <-streamed
		require.Equal(t, call.TxHash, log.TxHash)
		require.Equal(t, call.TransactionIndex, log.TxIndex, "the log has another position")
		return call.TransactionIndex > 0
	})

	head := receive(t, subscribe[map[string]any](discarder, "newHeads"))
	require.Contains(t, head, "hash")
	require.Subset(t, answerOf(validator, "eth_getBlockByNumber", head["number"], false), head)
}

func answerOf(p *process, method string, args ...any) (answer map[string]any) {
	require.NoError(p.t, ethereumAt(p).Client().Call(&answer, method, args...), method)
	return answer
}

func receive[T any](t *testing.T, events <-chan T) T {
	await(t, "an event", func() bool { return len(events) > 0 })
	return <-events
}

func subscribe[T any](p *process, args ...any) <-chan T {
	socket, err := ethrpc.Dial("ws://" + p.webSocket)
	require.NoError(p.t, err)
	p.t.Cleanup(socket.Close)
	events := make(chan T, 1000)
	_, err = socket.EthSubscribe(p.t.Context(), events, args...)
	require.NoError(p.t, err)
	return events
}
