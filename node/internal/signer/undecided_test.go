package signer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAValidatorThatCanHaveHelpedToDecideNothingSaysSo(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*hearing)
		vouches bool
	}{
		"its block is late":     {func(*hearing) {}, true},
		"blocks are coming":     {func(h *hearing) { h.view.Late = false }, false},
		"it is locked":          {func(h *hearing) { h.view.Locked = true }, false},
		"its disk may be old":   {func(h *hearing) { h.standing = doubting }, false},
		"it has lost its votes": {func(h *hearing) { h.lastLost = prevote }, false},
	} {
		h := newHearing(t, Position{})
		h.standing, h.view.Late = sure, true
		test.change(h)
		require.Equal(t, test.vouches, h.vouches(h.view), name)
	}
}

func TestAHeightIsUndecidedWhileAThirdOfThePowerHasJustSaidSo(t *testing.T) {
	const within = time.Minute
	hear := func(ago time.Duration, height int64, validators ...int) *Guard {
		h := newHearing(t, Position{})
		h.view.Now, h.height = time.Now().Add(-ago), height
		h.say(undecided, validators...)
		h.pass(1)
		g := &Guard{policy: h.policy}
		g.noteUndecided(h.view)
		return g
	}
	require.True(t, hear(0, 10, 1, 2).Undecided(10, within, 0))
	require.False(t, hear(0, 10, 1).Undecided(10, within, 0), "the rest are a quorum")
	require.False(t, hear(0, 10, 1, 7).Undecided(10, within, 0), "one is no validator")
	require.False(t, hear(0, 11, 1, 2).Undecided(10, within, 0), "they have gone on")
	require.False(t, hear(0, 10, 1, 2).Undecided(9, within, 0), "the node has yet to commit the block before")
	require.False(t, hear(0, 10, 1, 2).Undecided(10, within, 2*within), "by their clocks, the calls were signed long ago")
	require.False(t, hear(2*within, 10, 1, 2).Undecided(10, within, -time.Hour), "whatever their clocks, the calls came long ago")
}
