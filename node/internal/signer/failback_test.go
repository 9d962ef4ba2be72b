package signer_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"
)

// One of four validators is down. Another's standby prevotes while a third is stopped, and then gives way to the first node.
// Every call passes through the hub, which has heard the standby's warrant.
func TestAStallEndsThoughAValidatorFailsBackInIt(t *testing.T) {
	n := newNetwork(t, true, 1, 1, 1, 1, 0)
	hub, restarted, first, down, standby := n.nodes[0], n.nodes[1], n.nodes[2], n.nodes[3], n.nodes[4]
	for _, a := range n.nodes {
		for _, b := range n.nodes {
			a.apart[b] = a != hub && b != hub
		}
	}
	shared := privval.NewFilePV(first.key, "", filepath.Join(t.TempDir(), "state.json"))
	first.shared, standby.shared, standby.name = shared, shared, first.name
	start(hub, restarted, first, down)
	awaitVote := func(by *node) {
		require.Eventually(t, func() bool { return by.guard.SignedAt(hub.height() + 1) }, deadline, poll, "%v", doubts{n})
	}
	awaitVote(first)
	stop(first)
	hub.advance(2)
	start(standby)
	hub.advance(8)
	awaitVote(standby)
	stop(down)
	for {
		stop(restarted)
		var prevotes *types.VoteSet
		require.Eventually(t, func() bool {
			state := hub.roundState()
			prevotes = state.Votes.Prevotes(state.Round)
			return prevotes.GetByAddress(hub.key.PubKey().Address()) != nil && prevotes.GetByAddress(first.key.PubKey().Address()) != nil
		}, deadline, poll, "%v", doubts{n})
		if !prevotes.HasTwoThirdsAny() {
			break
		}
		start(restarted) // it had prevoted, so the standby precommits
		hub.advance(2)
	}
	stalled, since := hub.height(), time.Now()
	standby.guard.CallAgain()
	require.Eventually(t, func() bool { return hub.guard.HeardSince(first.key.PubKey(), since) }, deadline, poll, "the hub hears the standby")
	stop(standby)

	start(first)
	require.Eventually(t, func() bool { return first.guard.Status().Cause == "replaced_warrant" }, deadline, poll, "%v", doubts{n})
	start(restarted)
	require.Eventually(t, func() bool { return hub.height() > stalled }, stallLimit, poll, "%v", doubts{n})
	require.Empty(t, n.doubleSigns())
}
