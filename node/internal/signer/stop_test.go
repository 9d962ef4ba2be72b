package signer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Or they would refuse the node's next life as a duplicate: see [node.run].
func TestAStoppedNodeLeavesItsPeersNoConnection(t *testing.T) {
	n := newNetwork(t, true, 1, 1)
	stays, goes := n.nodes[0], n.nodes[1]
	start(stays, goes)
	stays.advance(1)
	stop(goes)
	require.Eventually(t, func() bool { return stays.comet.Switch().Peers().Size() == 0 }, 30*time.Second, poll)
}
