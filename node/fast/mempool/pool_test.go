package mempool

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cometbft/cometbft/mempool"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"changeover/larkspur/larkspurtest"
	"changeover/larkspur/population"
)

func TestAnAccountsOrderIsKeptHoweverItsPaymentsCome(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 1000)
	var peers sync.WaitGroup
	for range 8 {
		peers.Go(func() {
			for _, i := range rand.Perm(len(txs)) {
				_ = c.hear(rumour{tx: txs[i]})
			}
		})
	}
	peers.Wait()
	require.Equal(t, txs, c.proposal())
	require.Zero(t, c.queue.stranded)
}

func TestABusyAccountGoesOnAcrossBlocksThatTakeOnlySomeOfIt(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 30)
	c.submit(txs[:20]...)
	require.Zero(t, c.commit(txs[:5]...))
	c.submit(txs[20:]...)
	require.Equal(t, txs[5:], c.proposal())
	require.ErrorIs(t, c.Submit(txs[0]), mempool.ErrTxInCache)
	require.ErrorIs(t, c.Submit(txs[5]), mempool.ErrTxInCache)
	require.ErrorContains(t, c.Submit(larkspurtest.Payment(t, people, 1, 2, 7)), "account sequence mismatch, expected 30, got 7")
	require.Zero(t, c.commit(c.proposal()...))
	require.Empty(t, c.Txs())
}

func TestAClientMayBeAheadOnlyOfAnAccountThatIsMoving(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 6)
	require.ErrorContains(t, c.Submit(txs[2]), "account sequence mismatch, expected 0, got 2")
	require.Empty(t, c.Txs(), "what was refused is not kept")

	c.submit(txs[0], txs[2], txs[3])
	require.Equal(t, txs[:1], c.proposal())
	c.submit(txs[1])
	require.Equal(t, txs[:4], c.proposal())

	c.submit(txs[5])
	require.Zero(t, c.commit(txs[:4]...))
	c.pass(gapLife)
	for range passedOver {
		c.commit()
	}
	require.Empty(t, c.Txs(), "its predecessor never came")
	require.Zero(t, c.queue.stranded)
}

func TestWhatTheApplicationRefusesIsNotKept(t *testing.T) {
	c := newChain(t, testLimits)
	send := banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1))
	paying := func(sequence uint64, fee int64) []byte {
		return larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), sequence, coins(fee), send)
	}
	require.ErrorIs(t, c.Submit([]byte("nonsense")), sdkerrors.ErrTxDecode)
	require.ErrorAs(t, c.Submit(make([]byte, testLimits.TxBytes+1)), &mempool.ErrTxTooLarge{})
	require.ErrorIs(t, c.Submit(larkspurtest.SignedTx(t, people.Key(1), 7, 0, nil, send)), sdkerrors.ErrUnauthorized)
	require.ErrorIs(t, c.hear(rumour{tx: larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(1), 5, nil, send)}), sdkerrors.ErrInvalidPubKey)
	require.NoError(t, c.Check(paying(0, 1)))
	require.Empty(t, c.Txs())

	c.submit(paying(0, people.Balance*2/3))
	require.ErrorIs(t, c.Submit(paying(1, people.Balance*2/3)), sdkerrors.ErrInsufficientFunds, "the fees of both")
}

func TestAPaymentThatCanNoLongerPayIsEvictedWithThoseAfterIt(t *testing.T) {
	for name, blocks := range map[string]func(*chain){
		"in a block":  func(c *chain) { require.Equal(t, 1, c.commit(c.proposal()[0])) },
		"passed over": func(c *chain) { c.commit(); c.commit() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, testLimits)
			c.submit(stream(t, 3)...)
			everything := banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(people.Balance))
			require.Zero(t, c.commit(larkspurtest.Tx(t, people, 1, 0, everything)))
			require.Equal(t, stream(t, 3)[1:], c.proposal(), "another transaction used the first sequence")
			blocks(c)
			require.Empty(t, c.Txs())
		})
	}
}

func TestAProposerCannotLoseAPaymentByPuttingItOutOfOrder(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 3)
	c.submit(txs...)
	require.Equal(t, 2, c.commit(txs[2], txs[1], txs[0]))
	require.Equal(t, txs[1:], c.proposal())
}

func TestAPeersTransactionGetsASecondTryAfterTheNextBlock(t *testing.T) {
	c, next := newChain(t, testLimits), vote(t, 1, 1)
	require.ErrorIs(t, c.hear(rumour{tx: next}), sdkerrors.ErrWrongSequence)
	c.commit(pay(t, 1, 0))
	require.Equal(t, [][]byte{next}, c.proposal())
}

func TestOverloadIsRefusedAndStarvesNoDuty(t *testing.T) {
	size := len(pay(t, 1, 1))
	c := newChain(t, Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 20 * size})
	flood := stream(t, 101)
	c.submit(flood[:90]...)
	require.ErrorAs(t, c.Submit(flood[90]), &mempool.ErrMempoolIsFull{})
	for _, tx := range flood[90:100] {
		require.NoError(t, c.hear(rumour{tx: tx}), "what another node accepted")
	}
	require.ErrorAs(t, c.hear(rumour{tx: flood[100]}), &mempool.ErrMempoolIsFull{})

	c.submit(vote(t, 2, 0))
	block := c.proposal()
	require.Equal(t, slices.Concat([][]byte{vote(t, 2, 0)}, flood[:20]), block)
	require.Len(t, c.Propose(20<<20, true), 41)
	require.Len(t, c.Propose(int64(3*size), false), 3, "the chain's own limit is never passed")

	for sequence := range uint64(100) {
		c.submit(vote(t, 3, sequence))
	}
	block = c.proposal()
	require.Subset(t, block, flood[:9], "nor do duties starve payments")
	require.LessOrEqual(t, len(slices.Concat(block...)), 21*size)
}

func TestADutyBringsItsAccountsPaymentsForward(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(pay(t, 1, 0), pay(t, 2, 0), vote(t, 2, 1))
	require.Equal(t, [][]byte{pay(t, 2, 0), vote(t, 2, 1), pay(t, 1, 0)}, c.proposal())
}

func TestASimulationFollowsWhatWaits(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(pay(t, 1, 0), vote(t, 1, 1), pay(t, 1, 2))
	simulate := func(sequence uint64) error {
		tx := pay(t, 1, sequence)
		c.Prime(tx)
		_, _, err := c.app.Simulate(tx)
		return err
	}
	require.NoError(t, simulate(3))
	require.ErrorContains(t, simulate(0), "expected 3, got 0")
	c.commit(pay(t, 1, 0))
	require.NoError(t, simulate(3))
}

func TestAValidatorMayLeaveOnceWhatItHeldIsGone(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	var leaving Departure
	require.False(t, leaving.Update(false, c.Pool))

	c.submit(txs[0])
	require.False(t, leaving.Update(true, c.Pool))
	c.submit(txs[1])
	require.False(t, leaving.Update(true, c.Pool))

	c.commit(txs[0])
	require.True(t, leaving.Update(true, c.Pool), "a busy chain's pool is never empty")
	require.False(t, leaving.Update(false, c.Pool), "a new plan wants it back")
}

func TestATrustedPeerCannotForgeAndIsSoonCaughtIfItsPaymentsCannotPay(t *testing.T) {
	c, peer := newChain(t, testLimits), trust(0)
	send := banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1))
	tell := func(tx []byte) error {
		how := peer.depth()
		err := c.hear(rumour{tx: tx, depth: how})
		peer.learn(how, err)
		return err
	}
	for _, tx := range stream(t, trustedAfter) {
		require.NoError(t, tell(tx))
	}
	forged := larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(2), 0, nil, send)
	require.Error(t, c.hear(rumour{tx: forged, depth: signatures}))

	caught := false
	for sequence := range uint64(1000) {
		err := tell(larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(2), sequence, coins(2*people.Balance), send))
		require.False(t, caught && err == nil)
		caught = err != nil
	}
	require.True(t, caught)
}

func TestGapsThatNeverCloseDoNotCrowdOutThoseThatDo(t *testing.T) {
	c := newChain(t, Limits{Txs: 1000, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 1 << 20})
	for sequence := range uint64(300) {
		require.NoError(t, c.hear(rumour{tx: pay(t, 2, sequence+1)}))
	}
	require.LessOrEqual(t, c.queue.stranded, 100)
	txs := stream(t, 20)
	c.submit(txs[0])
	for _, tx := range slices.Backward(txs[1:]) {
		c.submit(tx)
	}
	require.Equal(t, txs, c.proposal())
}

func TestOnlyATransactionWhoseSequenceIsUsedMayHaveRun(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	require.Zero(t, c.commit(txs[0]))
	require.True(t, c.MayHaveRun(txs[0]))
	require.False(t, c.MayHaveRun(txs[1]))
	require.False(t, c.MayHaveRun([]byte("nonsense")))
}
