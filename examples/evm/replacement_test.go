//go:build slow

package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.org/changeover/internal/knownbug"
)

// It is a race, so the wallets try many times. Slow blocks widen it.
func TestAReplacedPaymentDoesNotRun(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	validator.kill()
	validator.config.Consensus.TimeoutCommit = 2 * time.Second
	validator.start("start")
	validator.awaitHeight(1)
	gateway.awaitHeight(validator.height() + 3)
	ctx, near, far := t.Context(), ethereumAt(gateway), ethereumAt(validator)
	for nonce, deadline := uint64(0), time.Now().Add(patience); time.Now().Before(deadline); nonce += 2 {
		var wallets errgroup.Group
		for sender := range senderCount {
			wallets.Go(func() error {
				if err := near.SendTransaction(ctx, signedTransfer(sender, nonce+1)); err != nil {
					return err
				}
				time.Sleep(3*time.Second + time.Duration(sender)*250*time.Millisecond)
				if err := near.SendTransaction(ctx, pricedTransfer(sender, nonce+1, 2e10)); err != nil {
					return err
				}
				return far.SendTransaction(ctx, signedTransfer(sender, nonce))
			})
		}
		require.NoError(t, wallets.Wait())
		awaitTransfers(gateway, int64(nonce+2)*senderCount)
		for sender := range senderCount {
			_, err := far.TransactionReceipt(ctx, signedTransfer(sender, nonce+1).Hash())
			require.Error(t, err, "the replaced payment ran")
		}
	}
}

func queuedAt(t *testing.T, client *ethclient.Client, sender int, nonce uint64) common.Hash {
	var content struct {
		Queued map[string]struct{ Hash common.Hash }
	}
	require.NoError(t, client.Client().Call(&content, "txpool_contentFrom", senderAddress(sender)))
	return content.Queued[fmt.Sprint(nonce)].Hash
}

func TestAReplacementIsInTheSecondHoldersPoolBeforeItHasItsHash(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t, "--json-rpc.api=eth,web3,txpool")
	near, far := ethereumAt(gateway), ethereumAt(validator)
	for sender := range senderCount {
		payment, replacement := signedTransfer(sender, 1), pricedTransfer(sender, 1, 2e10)
		require.NoError(t, near.SendTransaction(t.Context(), payment))
		await(t, "the validator to queue the payment", func() bool { return queuedAt(t, far, sender, 1) == payment.Hash() })
		require.NoError(t, near.SendTransaction(t.Context(), replacement))
		require.Equal(t, replacement.Hash(), queuedAt(t, far, sender, 1), "the payment is %s", payment.Hash())
	}
}

func TestAReplacedPaymentDoesNotRunAtAHolderThatMissedItsReplacement(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V147", "the replaced payment ran") {
		return
	}
	validator, gateway, other := newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, gateway, other)
	found([]*process{validator}, senders()...)
	validator.start("start")
	validator.awaitHeight(13)
	gateway.join(validator)
	gateway.awaitHeight(validator.height() + 3)
	require.NoError(t, ethereumAt(gateway).SendTransaction(t.Context(), signedTransfer(0, 1)))
	other.join(validator)
	other.awaitHeight(validator.height() + 3)

	validator.kill()
	if ethereumAt(gateway).SendTransaction(t.Context(), pricedTransfer(0, 1, 2e10)) != nil {
		return // which promises nothing
	}
	gateway.kill()
	other.kill()
	validator.start("start")
	validator.awaitHeight(1)
	validator.awaitHeight(validator.height() + 3)
	require.NoError(t, ethereumAt(validator).SendTransaction(t.Context(), signedTransfer(0, 0)))
	awaitTransfers(validator, 2)
	validator.awaitHeight(validator.height() + 2)
	_, err := ethereumAt(validator).TransactionReceipt(t.Context(), signedTransfer(0, 1).Hash())
	require.Error(t, err, "the replaced payment ran")
}
