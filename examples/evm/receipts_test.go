//go:build slow

package main

import (
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

func TestTheReceiptOfAPaymentThatWaitsIsNull(t *testing.T) {
	t.Parallel()
	_, gateway := startValidatorAndGateway(t)
	ctx, client, queued := t.Context(), ethereumAt(gateway), signedTransfer(0, 2)
	require.NoError(t, client.SendTransaction(ctx, signedTransfer(0, 0)))
	awaitTransfers(gateway, 1)
	inBackground(gateway, queued)
	await(t, "the pool to have the transaction", func() bool {
		_, pending, err := client.TransactionByHash(ctx, queued.Hash())
		return err == nil && pending
	})
	_, err := client.TransactionReceipt(ctx, queued.Hash())
	require.ErrorIs(t, err, ethereum.NotFound)

	require.NoError(t, client.SendTransaction(ctx, signedTransfer(0, 1)))
	awaitTransfers(gateway, 3)
	receipt, err := client.TransactionReceipt(ctx, queued.Hash())
	require.NoError(t, err)
	require.Equal(t, queued.Hash(), receipt.TxHash)
}

// A wallet asks for a replaced payment's receipt at each block, and a websocket's other calls wait meanwhile.
func TestTheReceiptOfAnUnknownPaymentIsNullAtOnce(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "V174", "each call sleeps") {
		return
	}
	validator, _ := startValidatorAndGateway(t)
	quickest := time.Hour
	for range 10 {
		began := time.Now()
		_, err := ethereumAt(validator).TransactionReceipt(t.Context(), common.Hash{1})
		require.ErrorIs(t, err, ethereum.NotFound)
		quickest = min(quickest, time.Since(began))
	}
	require.Less(t, quickest, time.Second, "each call sleeps")
}
