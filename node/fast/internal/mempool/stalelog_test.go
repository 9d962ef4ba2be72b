package mempool

import (
	"path/filepath"
	"testing"
	"time"

	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
)

// restarted is a new process on the same state and the same log, which it has yet to read.
func (c *chain) restarted() *chain {
	c.log.close()
	pool, err := New(c.app.BaseApp, c.app.Codec, c.limits)
	require.NoError(c.t, err)
	pool.OpenLog(c.log.path)
	require.NoError(c.t, pool.Committed(c.app.LastBlockHeight(), time.Now(), nil, nil))
	return &chain{pool, c.t, c.app}
}

// afterAFailedPayment has account 1's second transaction fail in a block, for want of its fee. The account is then topped up.
func afterAFailedPayment(t *testing.T) *chain {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	everything := larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance)))
	c.logAll(everything, pay(t, 1, 1))
	require.Equal(t, 1, c.commit(c.proposal()...))
	require.Zero(t, c.commit(larkspurtest.Tx(t, people, 2, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1000)))))
	c.logAll()
	require.Empty(t, c.Txs())
	return c
}

func TestARestartDoesNotReviveAPaymentThatABlockHasFailed(t *testing.T) {
	c := afterAFailedPayment(t).restarted()
	c.restore()
	revived := c.proposal()
	require.Zero(t, len(revived)-c.commit(revived...), "payments that the wallet was told had failed, and that have now taken effect")
}

func TestARestartDoesNotPutADroppedPaymentInThePlaceOfAnAcceptedOne(t *testing.T) {
	c, accepted := afterAFailedPayment(t), larkspurtest.Payment(t, people, 1, 7, 1)
	c.logAll(accepted)
	c = c.restarted()
	c.restore()
	require.True(t, c.Holds(IDOf(accepted)), "it was on the disk, so it had its yes")
}

// A full log takes many blocks to read back, and clients are let in meanwhile.
func TestASequenceIsNotCalledWrongWhileItsPredecessorIsStillInTheLog(t *testing.T) {
	c, txs := logging(t, filepath.Join(t.TempDir(), "log")), stream(t, 2)
	c.logAll(txs[0])
	c = c.restarted()
	answer := c.submitting(txs[1], time.Now().Add(-gapWait))
	c.commit()
	time.Sleep(100 * time.Millisecond)
	c.restore()
	require.NotErrorAs(t, <-answer, &Invalid{}, "this very node said yes to the predecessor, and has it on its disk")
}

func TestARestartDoesNotReviveAPaymentThatFailedWhileTheNodeWasDown(t *testing.T) {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	everything := larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance)))
	c.logAll(everything, pay(t, 1, 1))
	c = c.restarted()
	require.Equal(t, 1, c.commit(everything, pay(t, 1, 1)))
	require.Zero(t, c.commit(larkspurtest.Tx(t, people, 2, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1000)))))
	c.restore()
	require.Empty(t, c.Txs())
}

func TestAPaymentThatWasDroppedAndSentAgainOutlivesARestart(t *testing.T) {
	c := afterAFailedPayment(t)
	c.logAll(pay(t, 1, 1))
	c = c.restarted()
	c.restore()
	require.Equal(t, [][]byte{pay(t, 1, 1)}, c.Txs())
}
