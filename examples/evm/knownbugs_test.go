//go:build slow

package main

import (
	"math/big"
	"os"
	"testing"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

func TestANewHeadHasItsBlocksHash(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V148", "the head has another hash") {
		return
	}
	type head struct{ Number, Hash string }
	validator := startAlone(newProcess(t, sound, "evm-1"))
	announced := <-subscribe[head](validator, "newHeads")
	var block head
	require.NoError(t, ethereumAt(validator).Client().Call(&block, "eth_getBlockByNumber", announced.Number, false))
	require.Equal(t, block, announced, "the head has another hash")
}

func TestPruningDoesNotChangeABlocksMiner(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V149", "the miner has changed") {
		return
	}
	validator := startAlone(newProcess(t, sound, "evm-1"), "--pruning=everything", "--state-sync.snapshot-interval=0")
	client, early := ethereumAt(validator), big.NewInt(2)
	await(t, "the state to be pruned", func() bool {
		_, err := client.BalanceAt(t.Context(), senderAddress(0), early)
		return err != nil
	})
	if header, err := client.HeaderByNumber(t.Context(), early); err == nil {
		require.Equal(t, common.Address(validator.payee), header.Coinbase, "the miner has changed")
	}
}

func TestANodeThatDiscardsResultsNumbersLogsAsOthersDo(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V160", "the log has another position") {
		return
	}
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
}

func TestARestartedNodeDoesNotSayThatItsPoolIsEmpty(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V161", "the pool denies the transaction") {
		return
	}
	validator, gateway := startValidatorAndGateway(t)
	client := ethereumAt(gateway)
	require.NoError(t, client.SendTransaction(t.Context(), signedTransfer(0, 1)))
	validator.kill()
	gateway.kill()
	gateway.start("start", "--json-rpc.api=eth,web3,txpool")
	await(t, "the server", func() bool { return client.Client().Call(nil, "web3_clientVersion") == nil })
	var status struct{ Pending, Queued hexutil.Uint }
	if err := client.Client().Call(&status, "txpool_status"); err != nil {
		require.ErrorContains(t, err, "catching up")
	} else {
		require.NotZero(t, status.Pending+status.Queued, "the pool denies the transaction")
	}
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
