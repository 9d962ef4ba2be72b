package mempool

import (
	"math"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/knownbug"
)

// The liar is no validator. It holds no key of the set, and nothing on its disk.
func TestAListedPeerCannotVouchForValidatorsThatItIsNot(t *testing.T) {
	if knownbug.Open(t, "F13") {
		return
	}
	members, tx := newMembers(t, 3), pay(t, 1, 0)
	entry, liar, validator := members[0], members[1], members[2]
	entrust(members, members[2:])
	liar.behind.Store(true)
	connect(entry.Switch, liar.Switch)
	entry.submit(tx)
	require.Eventually(t, func() bool {
		entry.mu.Lock()
		defer entry.mu.Unlock()
		return entry.peers[0].marked > 0
	}, patience, time.Millisecond)
	require.False(t, entry.isSafe(tx))

	lie := &Receipt{Marks: []uint64{math.MaxUint64}, AddressesHash: entry.custody.hash, Reached: []byte{1}}
	entry.Receive(p2p.Envelope{Src: entry.Switch.Peers().List()[0], Message: &Message{Receipt: lie}})
	require.Empty(t, validator.Txs())
	require.False(t, entry.isSafe(tx), "the client has a yes, and no validator has its payment")
}
