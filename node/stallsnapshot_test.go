package node_test

import (
	"fmt"
	"testing"

	"example.org/changeover/node"
)

func TestANodeOnIAVLJoinsAStalledChainBehindASentryThatCameByTheSwarm(t *testing.T) {
	nodes := newNetwork(t, 2, 2)
	validator, other, sentry, joiner := nodes[0], nodes[1], nodes[2], nodes[3]
	joiner.useStore(node.StockStore)
	validator.config.P2P.PersistentPeers, other.config.P2P.PersistentPeers = "", fmt.Sprintf("%s@%s", validator.id, validator.config.P2P.ListenAddress)
	joiner.config.P2P.PersistentPeers = fmt.Sprintf("%s@%s", sentry.id, sentry.config.P2P.ListenAddress)
	sentry.snapshotEvery = 1_000_000
	start(validator, other)
	validator.awaitReady(snapshotEvery)
	other.kill()

	sentry.trust(validator)
	joiner.trust(validator)
	start(sentry, joiner)
	joiner.await("reach the tip", func() bool { return joiner.status().Height >= validator.status().Height })
}
