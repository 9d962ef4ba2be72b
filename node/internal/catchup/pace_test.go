package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// advice returns the most drastic advice in 40 seconds, given the node's height and its peers at each.
// Listed peers are honest here, and prove their heights.
func advice(blockSyncing bool, moment func(second int64) (int64, []Report)) Advice {
	return adviceIn(40, 0, blockSyncing, moment)
}

func adviceIn(seconds, proven int64, blockSyncing bool, moment func(second int64) (int64, []Report)) (worst Advice) {
	var pace Pace
	for second := range seconds {
		v := View{Now: now.Add(time.Duration(second) * time.Second), BlockSyncing: blockSyncing, Proven: proven}
		v.Height, v.Peers = moment(second)
		for i := range v.Peers {
			if v.Peers[i].Asked = v.Now; v.Peers[i].Listed {
				v.Proven = max(v.Proven, v.Peers[i].Height)
			}
		}
		worst = max(worst, pace.Advise(v, 1))
	}
	return worst
}

func TestAdvice(t *testing.T) {
	pruned, whole := Report{Base: 200, Height: 300, Listed: true}, Report{Base: 1, Height: 300, Listed: true}
	boaster := Report{Base: 1, Height: 3000}
	stuck := func(peers ...Report) func(int64) (int64, []Report) {
		return func(int64) (int64, []Report) { return 100, peers }
	}
	require.Equal(t, Refetch, advice(true, stuck(pruned, pruned)))
	require.Equal(t, Refetch, advice(false, stuck(pruned, Report{Base: 1, Height: 100})), "the peer with the blocks is stuck too")
	require.Equal(t, CarryOn, advice(true, stuck(pruned, whole)))
	require.Equal(t, CarryOn, advice(false, stuck()))
	require.Equal(t, CarryOn, advice(false, stuck(Report{Base: 1, Height: 100}, Report{Base: 1, Height: 100}, boaster)), "one peer boasts")
	for _, blockSyncing := range []bool{true, false} {
		require.Equal(t, CarryOn, adviceIn(600, 0, blockSyncing, stuck(boaster, boaster, Report{Base: 2000, Height: 3000})), "all boast")
	}
	require.Equal(t, CarryOn, adviceIn(40, 110, true, stuck(Report{Base: 200, Height: 300})), "only a stranger says that the block is gone")
	require.Equal(t, Refetch, adviceIn(70, 0, true, stuck(pruned, boaster)), "a stranger says that it has the block, and never sends it")
	require.Equal(t, CarryOn, advice(true, func(second int64) (int64, []Report) { return 100 + second, []Report{pruned} }),
		"it is getting blocks from somewhere")

	far := Report{Base: 1, Height: 3000, Listed: true}
	require.Equal(t, Replay, advice(true, func(second int64) (int64, []Report) { return 100 + second, []Report{far} }))
	require.Equal(t, CarryOn, advice(true, func(second int64) (int64, []Report) { return 100 + 50*second, []Report{far} }))
	chasing := func(own, chain int64) func(int64) (int64, []Report) {
		return func(second int64) (int64, []Report) {
			return 100 + own*second, []Report{{Base: 1, Height: 200 + chain*second, Listed: true}}
		}
	}
	require.Equal(t, Replay, advice(true, chasing(2, 5)), "it is not very far behind, but would never arrive")
	require.Equal(t, CarryOn, advice(true, chasing(2, 1)))
	require.Equal(t, CarryOn, advice(true, chasing(0, 1)), "one block may take long, as that of an upgrade does")

	require.Equal(t, BlockSync, advice(false, func(second int64) (int64, []Report) { return 100 + second, []Report{whole} }))
	require.Equal(t, CarryOn, advice(false, func(second int64) (int64, []Report) { return min(100+20*second, 300), []Report{whole} }))
}

func TestANodeThatIsBusyCatchingUpIsNotRestarted(t *testing.T) {
	restartsAt := func(gainPerSecond, busyUntil int64) int64 {
		var pace Pace
		for second := range int64(60) {
			v := View{Now: now.Add(time.Duration(second) * time.Second), Proven: 340 + 4*second, Executing: second < busyUntil}
			if v.Height = min(v.Proven, 100+(4+gainPerSecond)*second); pace.Advise(v, 1) != CarryOn {
				return second
			}
		}
		return -1
	}
	require.EqualValues(t, -1, restartsAt(5, 60))
	require.EqualValues(t, 5, restartsAt(5, 0), "it is waiting for its blocks")
	require.EqualValues(t, 10, restartsAt(5, 6), "it has begun to wait for them")
	require.EqualValues(t, 5, restartsAt(2, 60), "it would take minutes")
	require.EqualValues(t, 5, restartsAt(-4, 60), "it is stuck in one block")
}
