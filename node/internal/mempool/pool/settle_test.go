package pool

import (
	"testing"

	sdk "github.com/cosmos/cosmos-sdk/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	txtypes "github.com/cosmos/cosmos-sdk/types/tx"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/cosmos"
	"example.org/changeover/internal/larkspur"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// Only an account's first transaction needs to bring its key. Without that one, the second fails before its sequence is looked at.
func TestAProposerCannotLoseAPaymentByLeavingOutItsPredecessor(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 3)
	txs[1] = unusual(t, 1, txs[1])
	c.submit(txs...)
	require.Equal(t, 1, c.commit(txs[1]))
	require.Equal(t, len(txs), len(c.Txs()), "payments that are as valid as ever")
	require.Zero(t, c.commit(c.proposal()...))
}

// The same for any SDK. From 0.54 on, a transaction must bring its key.
func TestAProposerCannotLoseAPaymentThatFailsOutOfTurnBeforeItsSequenceIsRead(t *testing.T) {
	txs, refuses := stream(t, 3), false
	c := newSerialChain(t, false, func(_ *larkspur.App, ctx sdk.Context, _ sdk.Tx, next func(sdk.Context) (sdk.Context, error)) (sdk.Context, error) {
		if refuses && ctx.ExecMode() == sdk.ExecModeFinalize {
			return ctx, sdkerrors.ErrInvalidPubKey
		}
		return next(ctx)
	})
	c.submit(txs...)
	refuses = true
	require.Equal(t, 1, c.commit(txs[1]))
	refuses = false
	require.Equal(t, len(txs), len(c.Txs()), "payments that are as valid as ever")
	require.Zero(t, c.commit(c.proposal()...))
}

// Its wallet is told that it failed, and may pay again.
func TestAPaymentThatFailsInItsTurnIsNotTriedAgain(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(spendAll(t), pay(t, 1, 1), pay(t, 1, 2), topUp(t))
	require.Equal(t, 2, c.commit(c.proposal()...))
	require.Empty(t, c.Txs())
}

func TestAPaymentThatFailsInItsTurnIsNotTriedAgainThoughItsPredecessorWasNeverHere(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(stream(t, 2)...)
	require.Equal(t, 1, c.commit(spendAll(t), pay(t, 1, 1), topUp(t)))
	require.Empty(t, c.Txs())
}

func TestAPaymentThatIsAheadOfAPredecessorThatWasNeverHereGoesOnWaiting(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(stream(t, 2)...)
	require.Equal(t, 1, c.commit(pay(t, 1, 1), larkspurtest.Payment(t, people, 1, 7, 0)))
	require.Equal(t, [][]byte{pay(t, 1, 1)}, c.Txs())
}

// unusual leaves a payment's key out. SDK 0.54's own ante handler panics on that, so there it names the fee's payer instead.
func unusual(t *testing.T, from uint64, tx []byte) []byte {
	return larkspurtest.Edited(t, people, from, tx, func(_ *txtypes.TxBody, auth *txtypes.AuthInfo) {
		if cosmos.Family == "sdk54" {
			auth.Fee.Payer = people.Address(from).String()
		} else {
			auth.SignerInfos[0].PublicKey = nil
		}
	})
}
