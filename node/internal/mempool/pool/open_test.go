package pool

import (
	"testing"
	"time"

	abci "github.com/cometbft/cometbft/abci/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
	"example.org/changeover/internal/larkspur"
)

func TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome(t *testing.T) {
	if knownbug.Open(t, "V72", "it was refused early") {
		return
	}
	c, txs := newChain(t, testLimits), stream(t, 2)
	answer := make(chan error, 1)
	go func() { answer <- c.submitSince(t.Context(), txs[1], time.Now().Add(-2*gapWait)) }()
	c.commit()
	require.Eventually(t, func() bool { return len(answer) > 0 || c.isEarly() }, patience, time.Millisecond)
	c.submit(txs[0])
	require.NoError(t, <-answer, "it was refused early")
}

func TestAWaitForAPredecessorIsNoSignOfOverload(t *testing.T) {
	if knownbug.Open(t, "K4-24", "an idle pool counts it as a queue") {
		return
	}
	c, txs := newChain(t, testLimits), stream(t, 2)
	c.commitDated(time.Now().Add(-time.Minute))
	answer := c.submitting(txs[1], time.Now().Add(-gapWait))
	c.submit(txs[0])
	require.NoError(t, <-answer)
	require.Zero(t, c.lag.lastLate, "an idle pool counts it as a queue")
}

// Links that could not carry a proposal in its round cannot carry the same in the next.
func TestProposalsShrinkAsRoundsAreLost(t *testing.T) {
	if knownbug.Open(t, "V74", "it offers as much again") {
		return
	}
	c, app := newWrapped(t, larkspur.Plain)
	c.limits.BlockBytes = 10 * len(pay(t, 1, 0))
	c.submit(stream(t, 30)...)
	var sizes []int
	for range 10 {
		proposal, err := app.PrepareProposal(t.Context(), &abci.RequestPrepareProposal{Height: 2, MaxTxBytes: 1 << 20})
		require.NoError(t, err)
		sizes = append(sizes, len(proposal.Txs))
	}
	require.Less(t, sizes[9], sizes[0], "it offers as much again")
}
