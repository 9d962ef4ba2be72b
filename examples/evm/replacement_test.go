//go:build slow

package main

import (
	"math/big"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	ethtypes "github.com/ethereum/go-ethereum/core/types"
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

// queuedAt returns what a sender has queued with nonce 1.
func queuedAt(t *testing.T, client *ethclient.Client, sender int) common.Hash {
	var content struct {
		Queued map[string]struct{ Hash common.Hash }
	}
	require.NoError(t, client.Client().Call(&content, "txpool_contentFrom", senderAddress(sender)))
	return content.Queued["1"].Hash
}

func TestAReplacementIsInTheSecondHoldersPoolBeforeItHasItsHash(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t, "--json-rpc.api=eth,web3,txpool")
	near, far := ethereumAt(gateway), ethereumAt(validator)
	for sender := range senderCount {
		payment, replacement := signedTransfer(sender, 1), pricedTransfer(sender, 1, 2e10)
		require.NoError(t, near.SendTransaction(t.Context(), payment))
		await(t, "the validator to queue the payment", func() bool { return queuedAt(t, far, sender) == payment.Hash() })
		require.NoError(t, near.SendTransaction(t.Context(), replacement))
		require.Equal(t, replacement.Hash(), queuedAt(t, far, sender), "the payment is %s", payment.Hash())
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

func transferOf(coins int64, sender int, nonce uint64, price int64) *ethtypes.Transaction {
	value, stranger := new(big.Int).Mul(big.NewInt(coins), big.NewInt(1e18)), common.Address{2}
	unsigned := &ethtypes.LegacyTx{Nonce: nonce, To: &stranger, Value: value, Gas: 21_000, GasPrice: big.NewInt(price)}
	return ethtypes.MustSignNewTx(senderKey(sender), ethtypes.LatestSignerForChainID(new(big.Int).SetUint64(evmChainID)), unsigned)
}

// Each account has 1,000 coins, so a pool drops the replacement once nonce 0 has run.
func TestAReplacedPaymentIsNotRevivedWhenItsReplacementIsDropped(t *testing.T) {
	t.Parallel()
	validator, gateway := startValidatorAndGateway(t)
	ctx, client := t.Context(), ethereumAt(gateway)
	const before, after, unreplaced = 0, 1, 2 // a restart
	for _, sender := range []int{before, after} {
		require.NoError(t, client.SendTransaction(ctx, signedTransfer(sender, 1)))
		require.NoError(t, client.SendTransaction(ctx, transferOf(600, sender, 1, 2e10)))
	}
	require.NoError(t, client.SendTransaction(ctx, signedTransfer(unreplaced, 1)))
	_ = client.SendTransaction(ctx, transferOf(2000, unreplaced, 1, 2e10)) // which no pool takes
	spend := func(sender int) {
		require.NoError(t, client.SendTransaction(ctx, transferOf(500, sender, 0, 1e10)))
		await(t, "nonce 0 to run", func() bool {
			nonce, err := client.NonceAt(ctx, senderAddress(sender), nil)
			return err == nil && nonce > 0
		})
	}
	requireNoRevival := func(senders ...int) {
		time.Sleep(10 * time.Second) // custody offers what is refused every 8 s
		gateway.awaitHeight(gateway.height() + 5)
		for _, sender := range senders {
			_, err := ethereumAt(validator).TransactionReceipt(ctx, signedTransfer(sender, 1).Hash())
			require.ErrorIs(t, err, ethereum.NotFound, "the replaced payment ran")
		}
	}
	spend(before)
	requireNoRevival(before)

	for _, p := range []*process{gateway, validator} {
		height := p.height()
		p.kill()
		p.start("start")
		p.awaitHeight(height + 3)
	}
	gateway.awaitHeight(validator.height() + 3)
	spend(after)
	spend(unreplaced)
	requireNoRevival(before, after)
	awaitTransfers(gateway, 1)
}

// On cosmos/evm v0.6 the first gateway never hears of the replacement, and passes on the payment once its nonce is next.
func TestAReplacedPaymentDoesNotComeBackFromTheGatewayThatFirstTookIt(t *testing.T) {
	t.Parallel()
	validator := newProcess(t, sound, "evm-1")
	gateways := []*process{newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1"), newProcess(t, sound, "evm-1")}
	for _, gateway := range gateways {
		connect(validator, gateway)
	}
	found([]*process{validator}, senders()...)
	validator.start("start", "--json-rpc.api=eth,web3,txpool")
	validator.awaitHeight(13) // there is a snapshot by then
	for _, gateway := range gateways {
		gateway.join(validator)
	}
	for _, gateway := range gateways {
		gateway.awaitHeight(validator.height() + 3)
	}
	ctx, proposer := t.Context(), ethereumAt(validator)
	next := func(sender int) *ethclient.Client { return ethereumAt(gateways[(sender+1)%len(gateways)]) }
	for sender, gateway := range gateways {
		payment, replacement := signedTransfer(sender, 1), transferOf(600, sender, 1, 2e10)
		require.NoError(t, ethereumAt(gateway).SendTransaction(ctx, payment))
		await(t, "the validator to have the payment", func() bool { return queuedAt(t, proposer, sender) == payment.Hash() })
		require.NoError(t, next(sender).SendTransaction(ctx, replacement))
		await(t, "the validator to have the replacement", func() bool { return queuedAt(t, proposer, sender) == replacement.Hash() })
	}
	for sender := range gateways {
		require.NoError(t, next(sender).SendTransaction(ctx, transferOf(500, sender, 0, 1e10))) // which leaves too little for the replacement
	}
	time.Sleep(20 * time.Second) // custody offers what is refused every 8 s
	for sender := range gateways {
		nonce, err := proposer.NonceAt(ctx, senderAddress(sender), nil)
		require.NoError(t, err)
		require.NotZero(t, nonce)
		_, err = proposer.TransactionReceipt(ctx, signedTransfer(sender, 1).Hash())
		require.ErrorIs(t, err, ethereum.NotFound, "the replaced payment ran")
	}
}
