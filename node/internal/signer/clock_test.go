package signer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAValidatorIsHeardOnceItsClockHasBeenSetBack(t *testing.T) {
	for ahead, fromPeer := range map[time.Duration]bool{5 * time.Minute: true, time.Hour: false} {
		peer, restarted := newHearing(t, Position{}), policyOf(t, keyNumber(4), Position{})
		early := callOf(keyNumber(4), present, 9, peer.view.Now.Add(ahead))
		peer.stranger = func() bulletin { return bulletin{Calls: []call{early}} }
		peer.pass(1)
		peer.stranger = nil
		peer.pass(2 * callTicks)

		answer := peer.answer(bulletin{}, restarted.voice.self)
		if !fromPeer { // no honest one has taken it, and it must not take the validator's calls out of their hearing
			answer.Calls = []call{early}
		}
		forged := early
		forged.Time = peer.view.Now.Add(9 * time.Minute).UnixNano()
		restarted.listen(peer.view, map[string]bulletin{"peer": answer, "liar": {Calls: []call{forged}}})

		c, _ := restarted.voice.say(present, peer.view, 0, 0)
		require.Less(t, c.Time, forged.Time)
		peer.stranger = func() bulletin { return bulletin{Calls: []call{c}} }
		peer.pass(1)
		require.Contains(t, peer.probeTable.who(present, time.Time{}, peer.age), c.from, "it was ahead by %s", ahead)
	}
}

func TestAValidatorWhoseClockWasSetBackIsHeardThoughItsPeersHaveRestarted(t *testing.T) {
	h := newHearing(t, Position{})
	require.True(t, h.heardAcross(hearerOf(t, callOf(keyNumber(0), present, 9, h.view.Now.Add(5*time.Minute)))), "it is not heard")
}

func TestSettingTheClockBackDoesNotKeepAHeightFromBeingLate(t *testing.T) {
	const pause, back = 2 * time.Second, 5 * time.Minute
	for name, setAt := range map[string]time.Duration{"while the last block ran": 0, "in the pause": time.Second} {
		l, start := lateness{pause: pause}, timeAt(0).Add(pause)
		for steady := time.Duration(0); steady < 2*(pause+lateAfter); steady += tickInterval {
			wall := timeAt(0).Add(steady)
			if steady >= setAt {
				wall = wall.Add(-back)
			}
			require.Equal(t, steady > pause+lateAfter, l.isLate(start, wall, steady), "%s, after %s", name, steady)
		}
	}
}

// The node started, and called, while its clock was two hours fast.
func TestAValidatorSignsInAStallOnceItsClockHasBeenSetRight(t *testing.T) {
	h, peer := newTenant(t, thisHome, keyNumber(0)), newSentry(t, 1, view{Height: 100, Following: true})
	right := h.view.Now
	h.view.Now = right.Add(2 * time.Hour)
	h.restart()
	h.pass(1)

	h.view.Now = right
	h.view.Started, _ = h.guard.startedAt(h.view.Started, h.view.Now)
	h.stall()
	require.NoError(t, h.vote(), "it hears nobody")

	peer.view.Now, peer.view.Validators = h.view.Now, h.view.Validators
	peer.stranger = func() bulletin { return bulletin{Calls: []call{h.voice.last}} }
	peer.pass(1)
	require.Contains(t, peer.probeTable.who(present, time.Time{}, peer.age), h.address, "nobody hears it")
}

// The home is a snapshot of ten minutes ago, and the clock is behind that.
func TestARestoredValidatorDoesNotTakeItsOwnLastBlockForANewOne(t *testing.T) {
	for name, slowAtItsStart := range map[string]bool{"set back as it runs": false, "slow at its start": true} {
		t.Run(name, func(t *testing.T) {
			h := newVoter(t)
			h.say(returned, 1, 2, 3)
			h.config.LastBlock = h.view.Now
			h.comeBack(10 * time.Minute)
			slow := h.config.LastBlock.Add(-time.Minute)
			if slowAtItsStart {
				h.view.Started = slow
			}
			started, fresh := h.guard.startedAt(h.view.Started, slow)
			h.view.Now, h.view.Started, h.view.Moved = slow, started, h.config.LastBlock.After(fresh)
			h.pass(2 * longEnough)
			require.Error(t, h.permit(Position{h.height, 1, stepPrevote}))
			require.True(t, h.absent)
		})
	}
}

func TestAClockThatIsBehindTheHomesRecordShowsNoQuickRestart(t *testing.T) {
	for behind, signs := range map[time.Duration]bool{-time.Second: true, time.Minute: false} {
		h := newVoter(t)
		h.say(returned, 1, 2, 3)
		h.view.Now = time.Now().Add(behind)
		h.pass(1)
		h.comeBack(-behind)
		require.Equal(t, signs, h.permit(Position{h.height, 1, stepPrevote}) == nil, h.why)
	}
}
