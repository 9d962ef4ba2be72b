package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.org/changeover/node"
)

func TestANodeOnIAVLJoinsAStalledChainBehindASentryThatCameByTheSwarm(t *testing.T) {
	joinBehindASentry(t, func(int64) int { return 1_000_000 })
}

// The sentry's own snapshot is of the last block, which nothing proves.
func TestANodeOnIAVLJoinsAChainThatHasStalledAtItsSentrysSnapshot(t *testing.T) {
	joinBehindASentry(t, func(stalledAt int64) int { return int(stalledAt) })
}

func joinBehindASentry(t *testing.T, snapshotInterval func(stalledAt int64) int) {
	nodes := newNetwork(t, 2, 2)
	validator, other, sentry, joiner := nodes[0], nodes[1], nodes[2], nodes[3]
	joiner.useStore(node.StockStore)
	validator.config.P2P.PersistentPeers, other.config.P2P.PersistentPeers = "", fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	joiner.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
	start(validator, other)
	validator.awaitReady(snapshotEvery)
	other.kill()
	time.Sleep(time.Second) // for a block that has its votes
	sentry.snapshotEvery = snapshotInterval(validator.status().Height)

	sentry.trust(validator)
	joiner.trust(validator)
	start(sentry, joiner)
	joiner.await("reach the tip", func() bool { return joiner.status().Height >= validator.status().Height })
}
