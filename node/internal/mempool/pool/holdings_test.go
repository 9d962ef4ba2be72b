package pool

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

func TestHoldingsKnowWhatIsAtHandAndWhichPeersHaveIt(t *testing.T) {
	members, pushed, offered := newMembers(t, 4), pay(t, 1, 0), pay(t, 2, 0)
	m, entry, beside, apart := members[0], members[1], members[2], members[3]
	holdings := m.Holdings()
	isWith := func(other *member, tx []byte) bool {
		for _, connection := range comet.Peers(m.Switch) {
			if connection.ID() == other.Switch.NodeInfo().ID() {
				return holdings.IsWith(connection, IDOf(tx))
			}
		}
		return false
	}
	m.behind.Store(true) // so it checks nothing
	mesh(members[:3])
	line(m, apart)
	entry.submit(pushed)
	require.Eventually(t, func() bool { return maps.Collect(holdings.Each)[IDOf(pushed)] != nil }, patience, time.Millisecond)
	require.True(t, isWith(entry, pushed))
	require.True(t, isWith(beside, pushed))
	require.False(t, isWith(apart, pushed))

	require.NoError(t, apart.chain.hear(offered, inFull))
	require.Eventually(t, func() bool { return isWith(apart, offered) }, patience, time.Millisecond)
	require.False(t, isWith(beside, offered))

	m.behind.Store(false)
	require.Eventually(t, func() bool { return isWith(apart, pushed) }, patience, time.Millisecond, "it has fetched it")
}

func TestHoldingsKeepLittleOfAListedPeerAndNothingOfAStranger(t *testing.T) {
	holdings, listed := newChain(t, testLimits).Holdings(), &peer{listed: true}
	holdings.arrived(&peer{}, []inboxTx{{id: idNumbered(1), tx: []byte{1}}}, nil)
	require.Empty(t, maps.Collect(holdings.Each))
	for i := range 100 {
		holdings.arrived(listed, []inboxTx{{id: idNumbered(i), tx: make([]byte, latelyBytes/4)}}, nil)
	}
	require.LessOrEqual(t, len(maps.Collect(holdings.Each)), 8)
	require.Contains(t, maps.Collect(holdings.Each), idNumbered(99))
}
