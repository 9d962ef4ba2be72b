package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnEarlyPaymentWaitsItsWholeTimeThoughBlocksCome(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	answer := make(chan error, 1)
	go func() { answer <- c.submitSince(t.Context(), txs[1], time.Now().Add(-2*gapWait)) }()
	c.commit()
	require.Eventually(t, func() bool { return len(answer) > 0 || c.isEarly() }, patience, time.Millisecond)
	c.submit(txs[0])
	require.NoError(t, <-answer, "it was refused early")
}

func TestAWaitForAPredecessorIsNoSignOfOverload(t *testing.T) {
	c, txs := newChain(t, testLimits), stream(t, 2)
	synctest.Test(t, func(t *testing.T) {
		answer := make(chan error, 1)
		go func() { answer <- c.submitSince(t.Context(), txs[1], time.Now()) }()
		time.Sleep(gapWait)
		require.NoError(t, c.submitSince(t.Context(), txs[0], time.Now()))
		require.NoError(t, <-answer)
		require.Zero(t, c.lag.lastLate, "an idle pool counts it as a queue")
	})
}
