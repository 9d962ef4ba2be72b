//go:build slow

package main

import (
	"context"
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	ethrpc "github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// Each wallet sends two rivals with one nonce, to two nodes, and then the nonce before. It is a race, so they try many times.
func TestOfTwoRivalsOnlyTheOneThatRunsGetsItsHash(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	ctx, clients := t.Context(), []*ethclient.Client{ethereumAt(gateway), ethereumAt(validator)}
	for round := range 6 {
		nonce := uint64(2 * round)
		var wallets errgroup.Group
		for sender := range senderCount {
			rivals, answers := []*ethtypes.Transaction{signedTransfer(sender, nonce+1), pricedTransfer(sender, nonce+1, 2e10)}, make([]error, 2)
			wallets.Go(func() error {
				var calls errgroup.Group
				for i, rival := range rivals {
					calls.Go(func() error { answers[i] = clients[i*sender%2].SendTransaction(ctx, rival); return nil })
					time.Sleep(time.Duration(sender) * 50 * time.Millisecond)
				}
				calls.Go(func() error { return clients[round%2].SendTransaction(ctx, signedTransfer(sender, nonce)) })
				err := calls.Wait()
				assert.NotEqual(t, answers[0] == nil, answers[1] == nil, "the rivals' answers were %v", answers)
				for i, rival := range rivals {
					_, missing := clients[1].TransactionReceipt(ctx, rival.Hash())
					assert.Equal(t, answers[i] == nil, missing == nil, "the answer was %v, and the receipt's %v", answers[i], missing)
				}
				return err
			})
		}
		require.NoError(t, wallets.Wait())
		awaitTransfers(gateway, int64(nonce+2)*senderCount)
	}
}

func TestAReplacedPaymentDoesNotRunAtAHolderThatMissedItsReplacement(t *testing.T) {
	t.Parallel()
	validator, gateway, other := newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, gateway, other)
	found([]*process{validator}, senders()...)
	validator.start("start")
	validator.awaitHeight(13)
	gateway.join(validator)
	other.join(validator)
	gateway.awaitHeight(validator.height() + 3)
	other.awaitHeight(validator.height() + 3)
	inBackground(validator, signedTransfer(0, 1))
	inBackground(gateway, signedTransfer(0, 1))
	gateway.awaitHeight(validator.height() + 3)

	validator.kill()
	require.ErrorContains(t, ethereumAt(gateway).SendTransaction(t.Context(), pricedTransfer(0, 1, 2e10)), errUndecided.Error(),
		"a hash would say that the replaced payment cannot run")
}

func TestANonceThatIsAheadGetsNoHashUntilItHasRun(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	ctx, client, ahead := t.Context(), ethereumAt(gateway), signedTransfer(0, 1)
	err := client.SendTransaction(ctx, ahead)
	require.ErrorContains(t, err, "its nonce is 1 ahead")
	require.ErrorContains(t, err, ahead.Hash().Hex())

	require.NoError(t, client.SendTransaction(ctx, signedTransfer(0, 0)))
	for range 2 { // the second time, a block has it already
		require.NoError(t, client.SendTransaction(ctx, ahead))
		balance, err := client.BalanceAt(ctx, recipient, nil)
		require.NoError(t, err)
		require.EqualValues(t, 2, balance.Int64())
	}
	rival := pricedTransfer(0, 1, 2e10)
	require.ErrorContains(t, ethereumAt(validator).SendTransaction(ctx, rival), "will never run")
	require.ErrorContains(t, client.SendTransaction(ctx, rival), "nonce 1 is used", "a node that has joined cannot search every block")
}

func TestWhatNoPoolTakesIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	validator := startAlone(newProcess(t, sound, "evm-1"))
	unsigned := &ethtypes.LegacyTx{To: &recipient, Value: new(big.Int).Lsh(big.NewInt(1), 100), Gas: 21_000, GasPrice: big.NewInt(1e10)}
	tx := ethtypes.MustSignNewTx(senderKey(0), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), unsigned)
	require.ErrorContains(t, ethereumAt(validator).SendTransaction(t.Context(), tx), "insufficient funds")
}

// The last nonce comes first, so calls that ran one by one would never end. The pool queues only 64.
func TestTheTransactionsOfABatchOrASocketWaitForTheirBlocksTogether(t *testing.T) {
	t.Parallel()
	_, gateway := startValidatorAndGateway(t)
	socket, err := ethrpc.Dial("ws://" + gateway.webSocket)
	require.NoError(t, err)
	defer socket.Close()
	overHTTP := ethereumAt(gateway)
	eachAlone := func(ctx context.Context, calls []ethrpc.BatchElem) error {
		var calling errgroup.Group
		for _, call := range calls {
			calling.Go(func() error { return socket.CallContext(ctx, call.Result, call.Method, call.Args...) })
			time.Sleep(time.Millisecond)
		}
		return calling.Wait()
	}
	const count = 100
	for sender, call := range []func(context.Context, []ethrpc.BatchElem) error{overHTTP.Client().BatchCallContext, socket.BatchCallContext, eachAlone} {
		var height hexutil.Uint64
		calls, hashes := []ethrpc.BatchElem{{Method: "eth_blockNumber", Result: &height}}, make([]common.Hash, count)
		for nonce := count - 1; nonce >= 0; nonce-- {
			raw, err := signedTransfer(sender, uint64(nonce)).MarshalBinary()
			require.NoError(t, err)
			calls = append(calls, ethrpc.BatchElem{Method: "eth_sendRawTransaction", Args: []any{hexutil.Bytes(raw)}, Result: &hashes[nonce]})
		}
		require.NoError(t, call(t.Context(), calls))
		for _, call := range calls {
			require.NoError(t, call.Error)
		}
		require.NotZero(t, height)
		for nonce, hash := range hashes {
			require.Equal(t, signedTransfer(sender, uint64(nonce)).Hash(), hash)
			_, err := overHTTP.TransactionReceipt(t.Context(), hash)
			require.NoError(t, err)
		}
	}
}
