package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// settle probes until every lane could have tried every node, and returns the nodes in service.
func settle(t *testing.T, lanes []*lane, alive func(node int) bool) (serving []int) {
	for range len(lanes[0].taken) {
		held := map[int]bool{}
		for _, l := range lanes {
			if alive(l.node) {
				l.stay()
			} else {
				l.move()
			}
		}
		for _, l := range lanes {
			held[l.node] = true
		}
		require.Len(t, held, len(lanes), "two lanes have one node")
	}
	for _, l := range lanes {
		if alive(l.node) {
			serving = append(serving, l.node)
		}
	}
	return serving
}

func TestLanesWaitForASetThatJoinsAndLeaveOneThatHasGone(t *testing.T) {
	const old, joining = 80, 180
	lanes := newLanes(old+joining, Lanes(0, old+joining))
	require.Len(t, lanes, 86)
	before := settle(t, lanes, func(node int) bool { return node < old })
	require.Len(t, before, 27)
	both := settle(t, lanes, func(int) bool { return true })
	require.Len(t, both, len(lanes))
	require.Subset(t, both, before, "a fit node keeps its lane")
	after := settle(t, lanes, func(node int) bool { return node >= old && node%10 != 0 })
	require.Len(t, after, len(lanes))
}

func TestEachNodeOfASmallSetHasALaneOfItsOwn(t *testing.T) {
	lanes := newLanes(14, Lanes(0, 14))
	require.Len(t, lanes, 14)
	require.False(t, lanes[0].mayMove())
	require.Equal(t, UsualLanes, Lanes(0, 44))
	require.Equal(t, 40, Lanes(40, 44))
}
