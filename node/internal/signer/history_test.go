package signer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// requireCounted has one more of six lose its sign state, which makes a third with this key.
func (h *tenant) requireCounted(lost bool) {
	h.t.Helper()
	h.say(lostState, 1)
	h.stall()
	if err := h.permit(Position{h.height, 5, stepPrevote}); lost {
		require.ErrorIs(h.t, err, errTooMany)
	} else {
		require.NoError(h.t, err)
	}
}

func TestAKeyCountsAsLostUnlessItsHomeHasAllOfItsHistory(t *testing.T) {
	bringSignState := func(logged bool) func(*tenant) {
		return func(h *tenant) {
			h.remembered, h.config.Unlogged = Position{100, 1, stepPrevote}, func() bool { return !logged }
		}
	}
	for name, c := range map[string]struct {
		holder []byte
		before func(*tenant)
		lost   bool
	}{
		"a new key":                        {nil, func(*tenant) {}, false},
		"it adopts the guard":              {nil, bringSignState(true), false},
		"its sign state came alone":        {nil, bringSignState(false), true},
		"it signed long ago":               {nil, func(h *tenant) { h.show(Position{3, 0, stepPrecommit}) }, true},
		"another home has the lease":       {otherHome, func(h *tenant) { h.takeKey() }, true},
		"a life that left no files had it": {thisHome, func(*tenant) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newTenant(t, c.holder, keyNumber(0))
			c.before(h)
			h.moveTo(thisHome)
			h.requireCounted(c.lost)
			h.guard.end()
			h.view.Height, h.height = 110, 110 // it has since caught up with a peer
			h.restart()
			h.requireCounted(c.lost)
		})
	}
}

func TestAHomeLacksHistoryUntilTheChainHasMovedOn(t *testing.T) {
	h := newTenant(t, nil, keyNumber(0))
	h.moveTo(thisHome)
	h.show(Position{3, 0, stepPrecommit})
	h.stall()
	require.NoError(t, h.vote(), "it is the only one")
	h.config.LastSigned, h.view.Height, h.height = h.remembered, 110, 110
	h.restart()
	h.requireCounted(true)

	h.view.Late = false
	h.take()
	h.blocks(recentHeights)
	h.config.LastSigned = h.remembered
	h.restart()
	h.requireCounted(false)
}
