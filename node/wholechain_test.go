package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// blocksDuring sends payments, each once the last has code 0, and returns how many blocks came meanwhile.
func (p *process) blocksDuring(payments uint64) int64 {
	height := func() int64 {
		status, err := p.Status(p.t.Context())
		require.NoError(p.t, err)
		return status.SyncInfo.LatestBlockHeight
	}
	before := height()
	for i := range payments {
		res, err := p.BroadcastTxSync(p.t.Context(), payment(p.t, 1+i))
		require.NoError(p.t, err)
		require.Zero(p.t, res.Code)
	}
	return height() - before
}

func TestANodeThatIsTheWholeChainGivesCodeZeroOnlyWithTheBlock(t *testing.T) {
	const payments = 5
	validator := newNetwork(t, 1, 0)[0]
	standard(validator)
	validator.config.Consensus.TimeoutCommit = 3 * time.Second
	start(validator)
	validator.awaitReady(1)
	require.GreaterOrEqual(t, validator.blocksDuring(payments), int64(payments))
	validator.kill()
	start(validator)
	for i := range uint64(payments) {
		validator.awaitSaved(payment(t, 1+i))
	}
}

// The chain could outlive its disk.
func TestAnOnlyValidatorWithAnyPeerGivesNoYesOfItsOwn(t *testing.T) {
	for name, listed := range map[string]bool{"listed and down": true, "a stranger": false} {
		t.Run(name, func(t *testing.T) {
			const payments = 3
			nodes := newNetwork(t, 1, 1)
			validator := nodes[0]
			standard(nodes...)
			validator.config.Consensus.TimeoutCommit = time.Second
			if listed {
				nodes = nodes[:1]
			} else {
				validator.config.P2P.PersistentPeers = ""
			}
			start(nodes...)
			for _, p := range nodes {
				p.awaitReady(1)
			}
			require.GreaterOrEqual(t, validator.blocksDuring(payments), int64(payments))
		})
	}
}
