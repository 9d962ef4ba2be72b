package pool

import (
	"testing"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/compat/comet"
)

// The pool reads the state under its lock. A peer's votes arrive on the goroutine that brings its transactions.
func TestGossipGoesOnWhileThePoolWaitsForTheDisk(t *testing.T) {
	members, txs := newMembers(t, 2), stream(t, 2)
	slow := members[0]
	slow.submit(txs[0])
	line(members...)
	members[1].await(txs[:1])
	before := slow.messages.Load()

	slow.Pool.mu.Lock()
	defer slow.Pool.mu.Unlock()
	from := comet.Peers(slow.Switch)[0]
	require.Eventually(t, func() bool {
		slow.Receive(p2p.Envelope{Src: from, Message: &Message{Txs: txs[1:], Have: []ID{idNumbered(1)}, Want: []ID{IDOf(txs[0])}, Lacking: true}})
		return slow.messages.Load() > before+10 && members[1].received.Load() > 1
	}, patience, slow.gossip.Interval)
}
