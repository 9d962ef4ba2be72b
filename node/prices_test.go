package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCodeZeroOutlivesARiseInTheValidatorsPrice(t *testing.T) {
	onEveryKind(t, 1, 2, func(t *testing.T, nodes []*process) {
		validator, entry, peer := nodes[0], nodes[1], nodes[2]
		entry.answerOnReceipts()
		start(nodes...)
		stall(validator, entry, nil, peer)
		yes, err := entry.BroadcastTxAsync(t.Context(), payment(t, 1))
		require.NoError(t, err)
		require.Zero(t, yes.Code)
		overdue := time.Now().Add(17 * time.Second) // 15 s, and then a second for each of two rounds
		entry.leave(payment(t, 2))
		validator.gasPrice = "1ulark"
		start(validator)
		validator.awaitReady(entry.status().Height + 5)
		time.Sleep(time.Until(overdue))
		bound := validator.status().Height + 30
		require.LessOrEqual(t, entry.awaitSaved(payment(t, 1)), bound)
		require.ErrorContains(t, validator.hasten(payment(t, 2)), "insufficient fee", "that one had no code 0")
	})
}

func TestCodeZeroGetsPastADearerSentry(t *testing.T) {
	nodes := newNetwork(t, 1, 3)
	validator, sentry, entry, peer := nodes[0], nodes[1], nodes[2], nodes[3]
	validator.listOnly(sentry)
	entry.listOnly(sentry, peer)
	peer.listOnly(sentry, entry)
	standard(nodes...)
	start(nodes...)
	stall(sentry, entry, nil, peer)
	sentry.gasPrice = "1ulark"
	start(sentry)
	entry.awaitReady(validator.status().Height + 5)
	entry.submit(payment(t, 1))
	entry.awaitSaved(payment(t, 1))
}
