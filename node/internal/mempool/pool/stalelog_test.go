package pool

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur/larkspurtest"
)

// restarted is a new process on the same state and the same log, which it has yet to read.
func (c *chain) restarted() *chain {
	c.log.close()
	pool, err := New(c.app.BaseApp, c.app.Codec, c.limits)
	require.NoError(c.t, err)
	pool.OpenLog(c.log.path, c.blocks)
	require.NoError(c.t, pool.Committed(c.app.LastBlockHeight(), time.Now(), nil, nil))
	return &chain{pool, c.t, c.app, c.blocks}
}

// afterAFailedPayment has account 1's second transaction fail in a block, for want of its fee. The account is then topped up.
func afterAFailedPayment(t *testing.T) *chain {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	require.Equal(t, 1, c.commit(c.proposal()...))
	require.Zero(t, c.commit(topUp(t)))
	c.logAll()
	require.Empty(t, c.Txs())
	return c
}

func TestARestartDoesNotReviveAPaymentThatABlockHasFailed(t *testing.T) {
	c := afterAFailedPayment(t).restarted()
	c.restore(t.Context())
	revived := c.proposal()
	require.Zero(t, len(revived)-c.commit(revived...), "payments that the wallet was told had failed, and that have now taken effect")
}

func TestARestartDoesNotPutADroppedPaymentInThePlaceOfAnAcceptedOne(t *testing.T) {
	c, accepted := afterAFailedPayment(t), larkspurtest.Payment(t, people, 1, 7, 1)
	c.logAll(accepted)
	c = c.restarted()
	c.restore(t.Context())
	require.True(t, c.Holds(IDOf(accepted)), "it was on the disk")
}

// A full log takes many blocks to read back, and clients are let in meanwhile.
func TestASequenceIsNotCalledWrongWhileItsPredecessorIsStillInTheLog(t *testing.T) {
	c, txs := logging(t, filepath.Join(t.TempDir(), "log")), stream(t, 2)
	c.logAll(txs[0])
	c = c.restarted()
	answer := c.submitting(txs[1], time.Now().Add(-gapWait))
	c.commit()
	time.Sleep(100 * time.Millisecond)
	c.restore(t.Context())
	require.NotErrorAs(t, <-answer, &Invalid{}, "this very node has the predecessor on its disk")
}

func TestARestartDoesNotReviveAPaymentThatFailedWhileTheNodeWasDown(t *testing.T) {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	c = c.restarted()
	require.Equal(t, 1, c.commit(spendAll(t), pay(t, 1, 1)))
	require.Zero(t, c.commit(topUp(t)))
	c.restore(t.Context())
	require.Empty(t, c.Txs())
}

func TestAPaymentThatWasDroppedAndSentAgainOutlivesARestart(t *testing.T) {
	c := afterAFailedPayment(t)
	c.logAll(pay(t, 1, 1))
	c = c.restarted()
	c.restore(t.Context())
	require.Equal(t, [][]byte{pay(t, 1, 1)}, c.Txs())
}

// failUnlogged has a block fail account 1's second and third transactions, which the log is not told. The account is then topped up.
func (c *chain) failUnlogged() {
	require.Equal(c.t, 2, c.commit(spendAll(c.t), pay(c.t, 1, 1), pay(c.t, 1, 2)))
	require.Zero(c.t, c.commit(topUp(c.t)))
}

func TestAKillBeforeTheLogIsWrittenRevivesNoFailedPayment(t *testing.T) {
	for name, happen := range map[string]func(*chain) *chain{
		"just after the block":     func(c *chain) *chain { c.failUnlogged(); return c },
		"again, while catching up": func(c *chain) *chain { c = c.restarted(); c.failUnlogged(); return c },
		"once its sequence is used": func(c *chain) *chain {
			c.failUnlogged()
			require.Zero(c.t, c.commit(larkspurtest.Payment(c.t, people, 1, 7, 3)))
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := logging(t, filepath.Join(t.TempDir(), "log"))
			c.logAll(spendAll(t), pay(t, 1, 1), pay(t, 1, 2), pay(t, 3, 0))
			c = happen(c).restarted()
			c.restore(t.Context())
			require.True(t, c.Holds(IDOf(pay(t, 3, 0))), "no block has had this one")
			require.Equal(t, 1, len(c.Txs()), "payments that wait")
		})
	}
}

func TestAKillDoesNotLoseAPaymentThatAProposerPutAheadOfItsTurn(t *testing.T) {
	c, txs := logging(t, filepath.Join(t.TempDir(), "log")), stream(t, 3)
	c.logAll(txs...)
	require.Equal(t, 2, c.commit(txs[2], txs[1], txs[0]))
	c = c.restarted()
	c.restore(t.Context())
	require.Equal(t, txs[1:], c.Txs())
}

// afterSkipping restarts a node that has the state which some blocks left, and not the blocks, which its server has. Its log has account 1's first two transactions.
func afterSkipping(t *testing.T, skipped ...[]byte) *chain {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	c.commit(skipped...)
	c.blocks = &blocks{server: c.blocks}
	c = c.restarted()
	c.restore(t.Context())
	return c
}

func TestANodeThatReadsTheBlocksItMissedKeepsWhatTheyLeftWaiting(t *testing.T) {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	c.commit(spendAll(t), topUp(t))
	c.commit()
	c = c.restarted()
	c.restore(t.Context())
	require.True(t, c.Holds(IDOf(pay(t, 1, 1))))
}

func TestANodeThatSkipsBlocksKeepsWhatTheyLeftWaiting(t *testing.T) {
	require.True(t, afterSkipping(t, spendAll(t), topUp(t)).Holds(IDOf(pay(t, 1, 1))))
}

// The node has the same log and the same balances as in the test above.
func TestANodeThatSkipsBlocksDoesNotReviveWhatTheyFailed(t *testing.T) {
	require.False(t, afterSkipping(t, spendAll(t), pay(t, 1, 1), topUp(t)).Holds(IDOf(pay(t, 1, 1))))
}

func TestANodeThatSkipsBlocksOffersNothingThatNoServerSpeaksFor(t *testing.T) {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	c.failUnlogged()
	c.blocks = &blocks{}
	c = c.restarted()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	require.False(t, c.restore(stopped), "the next start may have better luck")
	c = c.restarted()
	require.True(t, c.restore(t.Context()))
	require.Empty(t, c.Txs())
}

// The node sees just what it does in the test above.
func TestANodeWithNoServerThatSkipsBlocksKeepsWhatTheyLeftWaiting(t *testing.T) {
	if knownbug.Open(t, "F24") {
		return
	}
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(spendAll(t), pay(t, 1, 1))
	c.commit(spendAll(t), topUp(t))
	c.blocks = &blocks{}
	c = c.restarted()
	require.True(t, c.restore(t.Context()))
	require.True(t, c.Holds(IDOf(pay(t, 1, 1))))
}

func TestTheLogsHeightFollowsTheChainWhileItHoldsAnything(t *testing.T) {
	c := logging(t, filepath.Join(t.TempDir(), "log"))
	c.logAll(pay(t, 1, 0))
	c.commit()
	c.logAll()
	require.Equal(t, c.app.LastBlockHeight(), c.restarted().log.earlier.height, "or a start would read all the blocks since")
}

func TestASequenceIsNotCalledWrongWhileAnotherNodeHoldsItsPredecessor(t *testing.T) {
	here, cutOff, txs := newChain(t, testLimits), newChain(t, testLimits), stream(t, 2)
	cutOff.submit(txs[0])
	answer := here.submitting(txs[1], time.Now().Add(-gapWait))
	here.commit()
	require.NotErrorAs(t, <-answer, &Invalid{})
}
