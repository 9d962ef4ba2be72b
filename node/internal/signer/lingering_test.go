package signer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/testing/knownbug"
)

// sentClaim empties the outbox, as the mempool does.
func (h *tenant) sentClaim() bool {
	select {
	case <-h.guard.claimant.outbox:
		return true
	default:
		return false
	}
}

// restartedWithNoQuorum is the holder's home, in a stall that its vote would not end.
func restartedWithNoQuorum(t *testing.T) *tenant {
	h := newTenant(t, thisHome, keyNumber(0))
	h.say(present, 1, 2)
	h.pass(2 * settleTicks)
	h.view.Late = true
	h.pass(2 * longEnough)
	require.ErrorIs(t, h.why, errNoQuorum)
	return h
}

// requireVotesOn has the next block take whatever claim a stopped node has left in mempools.
func requireVotesOn(survivor, stopped *tenant) {
	require.NoError(survivor.t, survivor.vote())
	if stopped.sentClaim() {
		survivor.give(stopped.lease.self)
	} else {
		survivor.blocks(1)
	}
	survivor.stall()
	require.NoError(survivor.t, survivor.vote(), "the chain stalls again")
}

func overriddenStandby(t *testing.T) *tenant {
	h := newTenant(t, otherHome, keyNumber(9))
	h.stall()
	require.NoError(t, h.guard.override(order{h.guard.Status().Override, h.view.Now}))
	h.pass(1)
	return h
}

func TestOneOverrideIsEnoughThoughTheHolderWasRestartedWithNoQuorum(t *testing.T) {
	requireVotesOn(overriddenStandby(t), restartedWithNoQuorum(t))
}

func TestAClaimThatWaitedForAQuorumIsSentBeforeTheKeySigns(t *testing.T) {
	for name, change := range map[string]func(*tenant){
		"a quorum gathers":                    func(h *tenant) { h.say(present, 3, 4) },
		"a block comes, by a slower clock":    func(h *tenant) { h.view.Height++ },
		"the chain waits for a transaction":   func(h *tenant) { h.view.Idle = true },
		"an unmodified node is at its height": func(h *tenant) { h.view.Unguarded, h.view.Heights = true, map[string]int64{"peer": 100} },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := restartedWithNoQuorum(t)
			require.False(t, h.sentClaim())
			change(h)
			h.pass(1)
			require.True(t, h.sentClaim())
			require.Error(t, h.vote())
		})
	}
}

func TestOneOverrideIsEnoughThoughTheHolderWasStoppedAfterItHadHeardAQuorum(t *testing.T) {
	if knownbug.Open(t, "G99", "the chain stalls again") {
		return
	}
	holder := restartedWithNoQuorum(t)
	holder.say(present, 3, 4)
	holder.pass(1)
	requireVotesOn(overriddenStandby(t), holder)
}

func TestTheTwinThatIsLeftVotesOn(t *testing.T) {
	if knownbug.Open(t, "G99", "the chain stalls again") {
		return
	}
	one, other := newTwins(t, nil)
	letTwinsHearEachOther(one, other)
	one.pass(rivalTicks)
	requireVotesOn(one, other)
}
