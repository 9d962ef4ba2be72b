package catchup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhenBlockSyncIsNeeded(t *testing.T) {
	const old = time.Minute
	slow := at(old, 500)
	slow.Peers[0].Asked = now.Add(-2 * reportLife)
	for name, test := range map[string]struct {
		view   View
		needed bool
	}{
		"nobody is ahead":                   {at(old, 100, 102), false},
		"a claim may yet be proven":         {at(old, 100, 500), true},
		"though the report was slow":        {slow, true},
		"blocks come on time":               {at(time.Second, 102, 9999), false},
		"it was not":                        {later(at(old, 100, 9999), 0), false},
		"it was":                            {later(at(old, 100, 500), 498), true},
		"only other laggards are connected": {later(at(old, 101), 498), true},
		"what is left is for consensus":     {later(at(old, 102, 9999), 102), false},
	} {
		require.Equal(t, test.needed, test.view.needsBlockSync(), name)
	}
}

func TestOnlyAPeerAtTheTipEndsBlockSync(t *testing.T) {
	near, far := Report{Height: 102}, Report{Height: 9999}
	unproven, behind := at(time.Minute), later(at(time.Minute), 498)
	require.True(t, unproven.mayTell(near, true), "or strangers' claims would keep the node two blocks behind for ever")
	require.False(t, behind.mayTell(near, true))
	require.True(t, behind.mayTell(far, true))
	require.False(t, unproven.mayTell(far, false))
}

func TestBlockSyncIsGivenUpOnlyIfStrangersStarveIt(t *testing.T) {
	starves := func(listedServe, executing bool, blocksASecond int64) bool {
		s := syncState{listedServe: listedServe}
		for second := range int64(40) {
			v := View{Now: now.Add(time.Duration(second) * time.Second), Height: 100 + second*blocksASecond, Proven: 500 + 2*second, Executing: executing}
			v.Peers = []Report{{Base: 1, Height: v.Proven, Asked: v.Now}}
			s.measure(v)
		}
		return !s.starved.IsZero()
	}
	require.True(t, starves(false, false, 0), "blocks are withheld")
	require.True(t, starves(false, false, 1), "they come by drops")
	require.False(t, starves(false, false, 3), "it gains")
	require.False(t, starves(false, true, 1), "the node itself is slow")
	require.False(t, starves(true, false, 0), "strangers have no part in it")
}
