//go:build slow

package main

import (
	"encoding/json"
	"math/big"
	"slices"
	"testing"
	"time"

	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/ethclient"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const loggingContract = "664360006000a10060005260076019f3"

// loggingChain has a contract that logs its block's number.
type loggingChain struct {
	*ethclient.Client
	node     *process
	contract common.Address
}

func TestEthereumClientsGetRightAnswersBeforeAnyHandoff(t *testing.T) {
	t.Parallel()
	validator := startAlone(newProcess(t, sound, "evm-1"), "--json-rpc.api=eth,debug")
	c := loggingChain{ethereumAt(validator), validator, crypto.CreateAddress(senderAddress(0), 0)}
	c.commit(t, c.sign(t, 0, nil, 1e10, common.FromHex(loggingContract)))

	t.Run("latest receipts", c.latestReceiptsHaveTheirOwnLogs)
	t.Run("failed payment", c.aFailedPaymentHasItsPlace)
	t.Run("ecrecover", c.ecrecoverFindsTheSigner)
	t.Run("tags", c.tagsNameTheirBlocks)
	t.Run("revert", c.aRevertKeepsItsData)
	t.Run("tracers", c.tracersAnswerOrRefuse)
	t.Run("first proof", c.block0IsNotProvedByTheLatest)
	t.Run("cumulative gas", c.aReceiptCountsTheGasBeforeIt)
}

func startAlone(validator *process, flags ...string) *process {
	found([]*process{validator}, senders()...)
	validator.start(append([]string{"start"}, flags...)...)
	validator.awaitHeight(3)
	return validator
}

func senderAddress(i int) common.Address { return crypto.PubkeyToAddress(senderKey(i).PublicKey) }

func (c loggingChain) sign(t *testing.T, sender int, to *common.Address, price int64, data []byte) *ethtypes.Transaction {
	nonce, err := c.NonceAt(t.Context(), senderAddress(sender), nil)
	require.NoError(t, err)
	unsigned := &ethtypes.LegacyTx{Nonce: nonce, To: to, Value: big.NewInt(1), Gas: 100_000, GasPrice: big.NewInt(price), Data: data}
	return ethtypes.MustSignNewTx(senderKey(sender), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), unsigned)
}

func (c loggingChain) commit(t *testing.T, txs ...*ethtypes.Transaction) (receipts []*ethtypes.Receipt) {
	var sending errgroup.Group
	for _, tx := range txs {
		sending.Go(func() error { return c.SendTransaction(t.Context(), tx) })
	}
	require.NoError(t, sending.Wait())
	for _, tx := range txs {
		sender, err := ethtypes.LatestSignerForChainID(tx.ChainId()).Sender(tx)
		require.NoError(t, err)
		await(t, "the nonce to be used", func() bool {
			nonce, err := c.NonceAt(t.Context(), sender, nil)
			return err == nil && nonce > tx.Nonce()
		})
		receipt, err := c.TransactionReceipt(t.Context(), tx.Hash())
		require.NoError(t, err)
		receipts = append(receipts, receipt)
	}
	return receipts
}

func (c loggingChain) latestReceiptsHaveTheirOwnLogs(t *testing.T) {
	const blocks = 15
	for range blocks {
		tx := c.sign(t, 1, &c.contract, 1e10, nil)
		var sending errgroup.Group
		sending.Go(func() error { return c.SendTransaction(t.Context(), tx) })
		for nonce, deadline := tx.Nonce(), time.Now().Add(patience); nonce == tx.Nonce(); {
			require.True(t, time.Now().Before(deadline))
			receipts, err := c.BlockReceipts(t.Context(), ethrpc.BlockNumberOrHashWithNumber(ethrpc.LatestBlockNumber))
			require.NoError(t, err)
			for _, receipt := range receipts {
				for _, log := range receipt.Logs {
					require.Equal(t, common.BigToHash(receipt.BlockNumber), log.Topics[0])
				}
			}
			nonce, err = c.NonceAt(t.Context(), senderAddress(1), nil)
			require.NoError(t, err)
		}
		require.NoError(t, sending.Wait())
	}
}

// The bank refuses a payment to a module.
func (c loggingChain) aFailedPaymentHasItsPlace(t *testing.T) {
	ctx, module := t.Context(), common.Address(authtypes.NewModuleAddress(authtypes.FeeCollectorName))
	socket, err := ethclient.Dial("ws://" + c.node.webSocket)
	require.NoError(t, err)
	defer socket.Close()
	streamed := make(chan ethtypes.Log, 1000)
	_, err = socket.Client().EthSubscribe(ctx, streamed, "logs", map[string]any{"address": c.contract})
	require.NoError(t, err)

	var sent []*ethtypes.Receipt
	await(t, "a block with a call after the payment", func() bool {
		sent = c.commit(t, c.sign(t, 2, &module, 2e10, nil), c.sign(t, 3, &c.contract, 1e10, nil))
		return sent[0].BlockHash == sent[1].BlockHash
	})
	assert.Equal(t, ethtypes.ReceiptStatusFailed, sent[0].Status)
	assert.Equal(t, ethtypes.ReceiptStatusSuccessful, sent[1].Status)
	block := sent[0].BlockHash
	_, err = c.HeaderByHash(ctx, block)
	require.NoError(t, err)
	receipts, err := c.BlockReceipts(ctx, ethrpc.BlockNumberOrHashWithHash(block, false))
	require.NoError(t, err)
	require.Len(t, receipts, len(sent))
	for i, receipt := range sent {
		assert.EqualValues(t, i, receipt.TransactionIndex)
		assert.Equal(t, receipt.TxHash, receipts[i].TxHash)
		tx, err := c.TransactionInBlock(ctx, block, uint(i))
		require.NoError(t, err)
		assert.Equal(t, receipt.TxHash, tx.Hash())
		_, pending, err := c.TransactionByHash(ctx, receipt.TxHash)
		require.NoError(t, err)
		assert.False(t, pending)
	}

	logs, err := c.FilterLogs(ctx, ethereum.FilterQuery{BlockHash: &block})
	require.NoError(t, err)
	require.Len(t, logs, 1)
	var last ethtypes.Log
	await(t, "the subscription's log", func() bool {
		if len(streamed) > 0 {
			last = <-streamed
		}
		return last.TxHash == sent[1].TxHash
	})
	assert.Equal(t, []uint{1, 1, 1}, []uint{sent[1].Logs[0].TxIndex, logs[0].TxIndex, last.TxIndex})
}

func (c loggingChain) ecrecoverFindsTheSigner(t *testing.T) {
	ecrecover, digest := common.BytesToAddress([]byte{1}), crypto.Keccak256([]byte("a permit"))
	signature, err := crypto.Sign(digest, senderKey(4))
	require.NoError(t, err)
	input := slices.Concat(digest, common.LeftPadBytes([]byte{27 + signature[64]}, 32), signature[:64])
	signer, err := c.CallContract(t.Context(), ethereum.CallMsg{To: &ecrecover, Data: input}, nil)
	require.NoError(t, err)
	assert.Equal(t, senderAddress(4), common.BytesToAddress(signer))
}

func (c loggingChain) tagsNameTheirBlocks(t *testing.T) {
	call := map[string]any{"from": senderAddress(0), "to": c.contract}
	for method, subject := range map[string]any{
		"eth_getBalance": senderAddress(0), "eth_getTransactionCount": senderAddress(0), "eth_getCode": c.contract, "eth_estimateGas": call,
		"eth_call": map[string]any{"data": "0x4360005260206000f3"}, // returns the block's number
	} {
		at := func(block string) (answer string) {
			assert.NoError(t, c.Client.Client().Call(&answer, method, subject, block), method)
			return answer
		}
		assert.NotEqual(t, at("0x1"), at("latest"), method)
		assert.Equal(t, at("0x1"), at("earliest"), method)
	}
	var proof json.RawMessage
	require.NoError(t, c.Client.Client().Call(&proof, "eth_getProof", senderAddress(0), []string{}, "latest"))
	assert.Contains(t, string(proof), `"nonce":"0x1"`)
}

func (c loggingChain) aRevertKeepsItsData(t *testing.T) {
	call := ethereum.CallMsg{From: senderAddress(0), Data: common.FromHex("602a60005260206000fd")}
	_, called := c.CallContract(t.Context(), call, nil)
	_, estimated := c.EstimateGas(t.Context(), call)
	for _, err := range []error{called, estimated} {
		data, _ := ethclient.RevertErrorData(err)
		assert.Equal(t, common.LeftPadBytes([]byte{42}, 32), data, err)
	}
}

func (c loggingChain) tracersAnswerOrRefuse(t *testing.T) {
	hash := c.commit(t, c.sign(t, 5, &c.contract, 1e10, nil))[0].TxHash
	trace := func(tracer string, into any) error {
		return c.Client.Client().Call(into, "debug_traceTransaction", hash, map[string]any{"tracer": tracer})
	}
	var call struct{ To common.Address }
	require.NoError(t, trace("callTracer", &call))
	assert.Equal(t, c.contract, call.To)
	var accounts map[common.Address]any
	require.NoError(t, trace("prestateTracer", &accounts))
	assert.Contains(t, accounts, senderAddress(5))
	for _, tracer := range []string{"unknownTracer", "keccak256PreimageTracer"} {
		assert.ErrorContains(t, trace(tracer, nil), "no such tracer")
	}
}

func (c loggingChain) block0IsNotProvedByTheLatest(t *testing.T) {
	at := func(block string) []any {
		var proof struct{ Nonce string }
		err := c.Client.Client().Call(&proof, "eth_getProof", senderAddress(0), []string{}, block)
		return []any{proof, err}
	}
	assert.Equal(t, at("0x1"), at("0x0"))
}

func (c loggingChain) aReceiptCountsTheGasBeforeIt(t *testing.T) {
	var sent []*ethtypes.Receipt
	await(t, "a block with both", func() bool {
		sent = c.commit(t, c.sign(t, 6, &recipient, 2e10, nil), c.sign(t, 7, &c.contract, 1e10, nil))
		return sent[1].TransactionIndex == 1
	})
	assert.Equal(t, sent[0].GasUsed, sent[0].CumulativeGasUsed)
	assert.Equal(t, sent[0].GasUsed+sent[1].GasUsed, sent[1].CumulativeGasUsed)
}
