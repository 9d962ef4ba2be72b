package pool

import (
	"context"
	"slices"
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	sdkerrors "github.com/cosmos/cosmos-sdk/types/errors"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/larkspur/larkspurtest"
	"example.org/changeover/internal/larkspur/population"
	"example.org/changeover/node/internal/mempool"
)

func TestABusyAccountGoesOnAcrossBlocksThatTakeOnlySomeOfIt(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 30)
	c.submit(txs[:20]...)
	require.Zero(t, c.commit(txs[:5]...))
	c.submit(txs[20:]...)
	require.Equal(t, txs[5:], c.proposal())
	require.ErrorIs(t, c.Submit(txs[0]), mempool.ErrSeen)
	require.ErrorIs(t, c.Submit(txs[5]), mempool.ErrSeen)
	require.ErrorContains(t, c.Submit(larkspurtest.Payment(t, people, 1, 2, 7)), "account sequence mismatch, expected 30, got 7")
	require.Zero(t, c.commit(c.proposal()...))
	require.Empty(t, c.Txs())
}

// submitting sends a transaction, and returns once it is waiting for its predecessor.
func (c *chain) submitting(tx []byte, asked time.Time) <-chan error {
	return c.sending(c.t.Context(), tx, asked, c.isEarly)
}

func (c *chain) isEarly() bool { return c.countEarly() > 0 }

func (c *chain) countEarly() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.early)
}

// sending returns once a client's transaction waits, or has had its answer.
func (c *chain) sending(ctx context.Context, tx []byte, asked time.Time, waits func() bool) <-chan error {
	answer := make(chan error, 1)
	go func() { answer <- c.submitSince(ctx, tx, asked) }()
	require.Eventually(c.t, func() bool { return len(answer) > 0 || waits() }, patience, time.Millisecond)
	return answer
}

func TestAClientThatIsAheadOfItsTurnWaitsForItsPredecessor(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 3)
	c.submit(txs[0])
	answer := c.submitting(txs[2], time.Now())
	require.Equal(t, txs[:1], c.Txs())
	require.NoError(t, c.hear(txs[1], inFull))
	require.NoError(t, <-answer)
	require.Equal(t, txs, c.proposal())
	require.Zero(t, c.countEarly())
}

func TestTheExpectedSequenceIsNamedOnlyByANodeThatGetsBlocks(t *testing.T) {
	c, tx := newChain(t, testLimits), pay(t, 1, 2)
	c.view.Load().since = time.Now().Add(-time.Hour)
	require.Equal(t, mempool.ErrAhead, <-c.submitting(tx, time.Now().Add(-mempool.LongestWait)))

	answer := c.submitting(tx, time.Now().Add(-gapWait))
	c.commit()
	require.ErrorContains(t, <-answer, "account sequence mismatch, expected 0, got 2")
	require.Empty(t, c.Txs(), "what was refused is not kept")
}

func TestABlockFromBeforeTheCallDoesNotShowThatASequenceIsWrong(t *testing.T) {
	c, txs, asked := newChain(t, testLimits), stream(t, 2), time.Now().Add(-gapWait)
	answer := c.submitting(txs[1], asked)
	c.commitDated(asked.Add(-time.Second)) // the node was cut off for a moment, and gets it only now
	time.Sleep(100 * time.Millisecond)
	c.commit(txs[0])
	require.NoError(t, <-answer)
}

func noneUsed(string) uint64 { return 0 }

// A block has run the sponsor's first two. The pool hears of them one at a time.
func TestWhatFollowsATransactionThatRanStaysForEverySigner(t *testing.T) {
	state := map[string]uint64{"sponsor": 2, "a": 1, "b": 1}
	q := newQueue(func(account string) uint64 { return state[account] })
	var entries []*entry
	for i, user := range []claim{{"a", 0}, {"b", 0}, {"b", 1}, {"a", 1}} {
		entries = append(entries, &entry{id: idNumbered(i), class: payments, claims: []claim{user, {"sponsor", uint64(i)}}})
		q.add(entries[i])
	}
	q.advance(entries[0].claims, []uint64{1, 2})
	require.Equal(t, entries[2:], q.all())
	require.True(t, q.isFirst(entries[2]))
}

func TestWhatFollowsARemovedTransactionGoesWithItForEverySigner(t *testing.T) {
	q := newQueue(noneUsed)
	shared, unrelated := &entry{id: ID{1}, claims: []claim{{"a", 0}, {"b", 0}}}, &entry{id: ID{4}, claims: []claim{{"d", 0}}}
	for _, e := range []*entry{shared, {id: ID{2}, claims: []claim{{"b", 1}, {"c", 0}}}, {id: ID{3}, claims: []claim{{"c", 1}}}, unrelated} {
		q.add(e)
	}
	q.advance([]claim{{account: "a"}}, []uint64{1}) // by some other transaction
	require.Equal(t, []*entry{unrelated}, q.all())
}

func TestWhatTheApplicationRefusesIsNotKept(t *testing.T) {
	c := newChain(t, testLimits)
	send := banktypes.NewMsgSend(people.Address(1), people.Address(2), coins(1))
	paying := func(sequence uint64, fee int64) []byte {
		return larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(1), sequence, coins(fee), send)
	}
	require.ErrorIs(t, c.Submit([]byte("nonsense")), sdkerrors.ErrTxDecode)
	require.ErrorIs(t, c.Submit(make([]byte, testLimits.TxBytes+1)), mempool.ErrTooLarge)
	require.ErrorIs(t, c.Submit(larkspurtest.SignedTx(t, people.Key(1), 7, 0, nil, send)), sdkerrors.ErrUnauthorized)
	require.ErrorIs(t, c.hear(larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(1), 0, nil, send), inFull), sdkerrors.ErrInvalidPubKey)
	require.NoError(t, c.admitAtOnce(paying(0, 1), asQuestion))
	require.Empty(t, c.Txs())

	c.submit(paying(0, people.Balance*2/3))
	require.ErrorIs(t, c.Submit(paying(1, people.Balance*2/3)), sdkerrors.ErrInsufficientFunds, "the fees of both")
}

func TestAPaymentThatCanNoLongerPayIsEvictedWithThoseAfterIt(t *testing.T) {
	for name, blocks := range map[string]func(*chain){
		"in a block":  func(c *chain) { require.Equal(t, 2, c.commit(c.proposal()...)) },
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

func TestAPaymentWhoseSequenceWasUsedUnseenIsProposedOnlyOnce(t *testing.T) {
	for name, findOut := range map[string]func(*chain){
		"by a block":             func(c *chain) { require.Equal(t, 1, c.commit(c.proposal()[0])) },
		"by a rejected proposal": func(c *chain) { require.Equal(t, stream(t, 2)[1:], c.Vet(c.proposal(), time.Now())) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, testLimits)
			c.submit(stream(t, 2)...)
			_, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: 2, Time: time.Now(), Txs: [][]byte{vote(t, 1, 0)}})
			require.NoError(t, err)
			_, err = c.app.Commit()
			require.NoError(t, err)
			require.NoError(t, c.Committed(2, time.Now(), nil, nil)) // as if a module had moved the sequence
			findOut(c)
			require.Equal(t, stream(t, 2)[1:], c.proposal())
		})
	}
}

func TestAProposerCannotLoseAPaymentByPuttingItOutOfOrder(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 3)
	c.submit(txs...)
	require.Equal(t, 2, c.commit(txs[2], txs[1], txs[0]))
	require.Equal(t, txs[1:], c.proposal())
}

func TestOverloadIsRefusedAndStarvesNoProtocolTx(t *testing.T) {
	size := len(pay(t, 1, 1))
	c := newChain(t, Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 20 * size})
	flood := stream(t, 101)
	c.submit(flood[:90]...)
	require.ErrorIs(t, c.Submit(flood[90]), mempool.ErrFull)
	for _, tx := range flood[90:100] {
		require.NoError(t, c.hear(tx, inFull), "what another node accepted")
	}
	require.ErrorIs(t, c.hear(flood[100], inFull), mempool.ErrFull)

	c.submit(vote(t, 2, 0))
	block := c.proposal()
	require.Equal(t, slices.Concat(flood[:20], [][]byte{vote(t, 2, 0)}), block)
	require.Len(t, c.Propose(int64(3*size)), 3, "the chain's own limit is never passed")

	for sequence := range uint64(100) {
		c.submit(vote(t, 3, sequence))
	}
	block = c.proposal()
	require.Subset(t, block, flood[:9], "nor do protocol transactions starve payments")
	require.LessOrEqual(t, len(slices.Concat(block...)), 21*size)
}

func TestAProtocolTxBringsItsAccountsPaymentsIntoAFullBlock(t *testing.T) {
	flood, own := stream(t, 40), [][]byte{pay(t, 2, 0), vote(t, 2, 1)}
	c := newChain(t, Limits{Txs: 100, Bytes: 1 << 20, TxBytes: 10_000, BlockBytes: 10 * len(flood[0])})
	c.submit(slices.Concat(flood, own)...)
	block := c.proposal()
	require.Less(t, len(block), len(flood))
	require.Equal(t, own, block[len(block)-2:])
}

func TestEveryClassKeepsItsPlaceInTheOrderOfArrival(t *testing.T) {
	c, txs := newChain(t, testLimits), [][]byte{pay(t, 1, 0), vote(t, 3, 0), pay(t, 2, 0), vote(t, 2, 1), pay(t, 4, 0)}
	c.submit(txs...)
	require.Equal(t, txs, c.proposal())
	require.Equal(t, txs, c.Txs(), "in which they are offered to a new peer")
}

func TestASimulationFollowsWhatWaits(t *testing.T) {
	c := newChain(t, testLimits)
	c.submit(pay(t, 1, 0), vote(t, 1, 1), pay(t, 1, 2))
	simulate := func(sequence uint64) error {
		tx := pay(t, 1, sequence)
		c.Primer(tx)()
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
	var leaving mempool.Drain
	b := &Backend{pool: c.Pool}
	require.False(t, leaving.Update(false, c.Height(), b))

	c.submit(txs[0])
	require.False(t, leaving.Update(true, c.Height(), b))
	c.submit(txs[1])
	require.False(t, leaving.Update(true, c.Height(), b))

	c.commit(txs[0])
	require.True(t, leaving.Update(true, c.Height(), b), "a busy chain's pool is never empty")
	require.False(t, leaving.Update(false, c.Height(), b), "a new plan wants it back")
}

func TestATrustedPeerCannotForgeAndIsSoonCaughtIfItsPaymentsCannotPay(t *testing.T) {
	c, peer := newChainWithOwnAnte(t), trust(0)
	send := banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1))
	tell := func(tx []byte) error {
		how := peer.depth()
		err := c.hear(tx, how)
		peer.learn(how, err)
		return err
	}
	for _, tx := range stream(t, trustedAfter) {
		require.NoError(t, tell(tx))
	}
	forged := larkspurtest.SignedTx(t, people.Key(1), population.AccountNumber(2), 0, nil, send)
	require.Error(t, c.hear(forged, signatures))

	caught := false
	for sequence, tries := uint64(0), 0; tries < 1000; tries++ {
		err := tell(larkspurtest.SignedTx(t, people.Key(2), population.AccountNumber(2), sequence, coins(2*people.Balance+int64(tries)), send))
		require.False(t, caught && err == nil)
		if caught = err != nil; !caught {
			sequence++
		}
	}
	require.True(t, caught)
}

// A block trusts a signature that the pool has found good, so that must never vouch for one account's key in another's name.
func TestASkimmedPaymentInAnothersNameSpendsNothingOfTheirs(t *testing.T) {
	c := newChainWithOwnAnte(t)
	theft := larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1)))
	require.Error(t, c.hear(theft, inFull))
	require.NoError(t, c.hear(theft, signatures))
	require.NoError(t, c.Submit(larkspurtest.Payment(t, people, 2, 3, 0)), "the victim's place is still its own")

	results, err := c.app.FinalizeBlock(&abci.RequestFinalizeBlock{Height: c.app.LastBlockHeight() + 1, Txs: [][]byte{theft}})
	require.NoError(t, err)
	require.Equal(t, sdkerrors.ErrInvalidPubKey.ABCICode(), results.TxResults[0].Code)
}

// A wrong sequence is no fault, since honest peers send those. So the sample must find the wrong key before it looks at the sequence.
func TestATrustedPeerIsCaughtIfItsPaymentsAreInAnothersName(t *testing.T) {
	c, peer := newChainWithOwnAnte(t), trust(trustedAfter)
	c.submit(pay(t, 2, 0))
	junk := larkspurtest.Tx(t, people, 1, 0, banktypes.NewMsgSend(people.Address(2), people.Address(1), coins(1)))
	peer.learn(inFull, c.hear(junk, inFull))
	require.Zero(t, peer)
}

func TestAnOldTransactionThatIsSentAgainIsRefusedWithoutItsSignaturesCheck(t *testing.T) {
	c, old := newChain(t, testLimits), pay(t, 1, 0)
	c.commit(old)
	c.Pool = New(c.app.BaseApp, c.app.Codec, testLimits) // as after a restart
	c.commit()
	read, err := c.prepare(incomingOf(old), fromClient, inFull)
	require.NoError(t, err)
	require.False(t, read.mayQueue, "which only a verified one may")
	require.ErrorContains(t, c.admit(read), "expected 1, got 0")
}
