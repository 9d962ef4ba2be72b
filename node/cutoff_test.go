package node_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.org/changeover/internal/nodestatus"
)

// A node that has just been cut off cannot know it, and for some seconds answers from an old state. So does a stock node, for good.
func TestACutOffNodeStopsAnsweringWhereAStockNodeGoesOn(t *testing.T) {
	nodes := newNetwork(t, 1, 2)
	validator, ours, stock := nodes[0], nodes[1], nodes[2]
	stock.kind = "stock"
	for _, p := range nodes[1:] {
		p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	}
	start(nodes...)
	answers := func(p *process) bool {
		status, err := p.Status(t.Context())
		if err != nil || status.SyncInfo.CatchingUp {
			return false
		}
		reply, err := p.ABCIQuery(t.Context(), "/larkspur.records.v1.Query/Count", nil)
		return err == nil && reply.Response.IsOK()
	}
	stock.await("answer", func() bool { return answers(stock) })
	ours.awaitReady(3)

	validator.signal(syscall.SIGSTOP)
	cut := time.Now()
	ours.await("refuse", func() bool { return !answers(ours) })
	t.Log("refusing after", time.Since(cut))
	require.Equal(t, nodestatus.CatchingUp, ours.status().Stage)
	require.True(t, answers(stock))
}

// Its one peer is no further on than it is, so nobody claims that it is behind.
func TestAValidatorCutOffWithItsSentryLearnsThatFromItsRPCServers(t *testing.T) {
	nodes := newNetwork(t, 4, 2)
	witness, shielded, sentry, bridge := nodes[0], nodes[3], nodes[4], nodes[5]
	for p, peer := range map[*process]*process{witness: nodes[1], nodes[1]: nodes[2], nodes[2]: witness, bridge: witness, sentry: bridge, shielded: sentry} {
		p.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", peer.id, peer.config.P2P.ListenAddress)
	}
	start(nodes...)
	shielded.awaitReady(3)
	shielded.await("be free to sign", func() bool { return shielded.status().Signing.Cause == "" })

	bridge.signal(syscall.SIGSTOP)
	shielded.await("refuse", func() bool { return shielded.status().Stage == nodestatus.CatchingUp })
	bridge.signal(syscall.SIGCONT)
	shielded.awaitReady(witness.status().Height)
}
