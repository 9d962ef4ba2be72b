package signer

import (
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// outageBesideAHolder leaves 40% of the power running, and takes the rest and that key's standby away for long.
func outageBesideAHolder(t *testing.T) (holder *modelNode) {
	m := newModel(t, 0)
	m.powers, m.validators, m.nodes = []int64{40, 30, 30, 100}, nil, nil
	for key, power := range m.powers {
		m.validators = append(m.validators, types.NewValidator(keyNumber(key).PubKey(), power))
		m.addNode(key)
	}
	holder, standby := m.nodes[0], m.addNode(0)
	each(m.set(), (*modelNode).start)
	holder.reach(14)
	standby.start()
	standby.reach(20)
	site := []*modelNode{m.nodes[1], m.nodes[2], standby}
	each(site, (*modelNode).crash)
	m.until(tenMinutes, func() bool { return false })
	each(site, (*modelNode).start)
	return holder
}

func TestAHolderHasStayedThoughItsStandbyWasLongAway(t *testing.T) {
	if knownbug.Open(t, "G93", "the stall goes on") {
		return
	}
	require.True(t, outageBesideAHolder(t).blocks(2, oneMinute), "the stall goes on")
}

func TestOverridingTheReturnedValidatorsEndsAStallThatAStandbyKeeps(t *testing.T) {
	holder := outageBesideAHolder(t)
	holder.until(longestWait, func() bool { return false })
	for _, n := range holder.nodes[1:3] {
		require.NoError(t, n.guard.override(order{n.guard.Status().Override, n.clock()}))
	}
	require.True(t, holder.blocks(2, oneMinute))
}
