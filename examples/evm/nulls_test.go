//go:build slow

package main

import (
	"errors"
	"math/big"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// After a handoff every node has joined.
func TestANodeThatHasJoinedForAHandoffServesEthersAndGivesNoFalseNull(t *testing.T) {
	t.Parallel()
	validator, joiner := newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")
	connect(validator, joiner)
	found([]*process{validator}, senders()...)
	validator.start("start")
	validator.awaitHeight(3)
	ctx, early, late := t.Context(), signedTransfer(0, 0), signedTransfer(0, 1)
	require.NoError(t, ethereumAt(validator).SendTransaction(ctx, early))
	awaitTransfers(validator, 1)
	validator.awaitHeight(validator.height() + 23) // each snapshot that it keeps is later by then
	joiner.join(validator)
	joiner.awaitHeight(validator.height() + 3)
	client := ethereumAt(joiner)
	receiptOf := func(hash common.Hash) error {
		_, err := client.TransactionReceipt(ctx, hash)
		return err
	}
	blockAt := func(number *big.Int) error {
		_, err := client.HeaderByNumber(ctx, number)
		return err
	}
	require.NoError(t, client.SendTransaction(ctx, late))
	awaitTransfers(joiner, 2)
	assert.NoError(t, receiptOf(late.Hash()))
	assert.ErrorContains(t, receiptOf(early.Hash()), "cannot search blocks below")
	assert.ErrorContains(t, blockAt(big.NewInt(2)), "not available")
	assert.ErrorIs(t, blockAt(big.NewInt(1e6)), ethereum.NotFound)
	_, err := ethereumAt(validator).TransactionReceipt(ctx, common.Hash{1})
	assert.ErrorIs(t, err, ethereum.NotFound)

	wallets := startEthers(joiner, validator)
	wallets.awaitCall(validator, validator.height()+15)
	wallets.finish()

	validator.kill()
	await(t, "the node to be unsure", func() bool { return joiner.height() == 0 })
	assert.NoError(t, receiptOf(late.Hash()))
	var asking sync.WaitGroup
	asking.Go(func() { assert.ErrorContains(t, receiptOf(common.Hash{1}), "catching up") })
	asking.Go(func() { assert.ErrorContains(t, blockAt(nil), "catching up") })
	asking.Wait()
}

// The pool lets go of a payment when its block is executed, and searches have it once that is vouched for.
func TestAPaymentIsNeverNullBetweenItsPoolAndItsBlock(t *testing.T) {
	t.Parallel()
	validators := []*process{newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")}
	connect(validators...)
	found(validators, senders()...)
	for _, p := range validators {
		p.config.P2P.FlushThrottleTimeout = 100 * time.Millisecond // CometBFT's default, which widens the gap
		p.start("start")
	}
	for _, p := range validators {
		p.awaitHeight(4)
	}
	var wallets errgroup.Group
	for sender, p := range validators {
		client := ethereumAt(p)
		wallets.Go(func() error {
			for nonce := range uint64(20) {
				tx := signedTransfer(sender, nonce)
				inBackground(p, tx)
				err := ethereum.NotFound
				for deadline := time.Now().Add(patience); errors.Is(err, ethereum.NotFound) && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
					_, _, err = client.TransactionByHash(t.Context(), tx.Hash())
				}
				for pending, deadline := true, time.Now().Add(patience); err == nil && pending; time.Sleep(time.Millisecond) {
					if _, pending, err = client.TransactionByHash(t.Context(), tx.Hash()); time.Now().After(deadline) {
						err = errors.New("no block has taken a payment")
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, wallets.Wait())
}
