package node_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Two of seven never start, so each block needs every vote of three fast nodes, a standard one and a stock one.
// None may be lost for good, though it was bundled for a node that then died, or came while that was starting.
func TestAMixedSetThatNeedsEveryVoteOutlivesEachMembersCrash(t *testing.T) {
	all := newNetwork(t, 7, 0)
	nodes := all[:5]
	for _, p := range nodes { // or at each start its guard would wait 15 s for those two
		p.config.P2P.PersistentPeers, _, _ = strings.Cut(p.config.P2P.PersistentPeers, string(all[5].id))
	}
	ours, stock := nodes[:4], nodes[4]
	standard(ours[3])
	stock.kind = stockDaemon
	start(nodes...)
	for i, crashed := range ours {
		paused, witness := ours[(i+1)%len(ours)], ours[(i+2)%len(ours)]
		witness.awaitReady(2)
		tx := payment(t, uint64(1+i))
		witness.submit(tx)
		paused.signal(syscall.SIGSTOP)
		crashed.kill()
		start(crashed)
		paused.signal(syscall.SIGCONT)
		savedAt := witness.awaitSaved(tx)
		crashed.awaitReady(max(savedAt, witness.status().Height) + 2)
		require.Equal(t, savedAt, crashed.awaitSaved(tx))
	}
}
