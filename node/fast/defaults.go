package fast

import (
	"time"

	cmtconfig "github.com/cometbft/cometbft/config"
)

// CometConfig is what a new home's config.toml should say: a block a second, at thousands of
// transactions each. The figures behind it are in journal/rounds.md.
func CometConfig() *cmtconfig.Config {
	config := cmtconfig.DefaultConfig()

	timers := config.Consensus
	timers.TimeoutPropose, timers.TimeoutCommit = 2*time.Second, 920*time.Millisecond
	timers.TimeoutPrevote, timers.TimeoutPrecommit = 500*time.Millisecond, 500*time.Millisecond
	timers.PeerGossipSleepDuration = 25 * time.Millisecond

	network := config.P2P
	network.FlushThrottleTimeout = 4 * time.Millisecond
	network.SendRate, network.RecvRate = 100<<20, 100<<20
	network.MaxNumOutboundPeers = 4 // and so eight peers on average: the votes that a node sends grow with them

	// A minute of a very busy chain, and room for a path of headers of a large set.
	config.Mempool.Size, config.Mempool.MaxTxsBytes, config.Mempool.MaxTxBytes = 100_000, 128<<20, 4<<20
	config.RPC.MaxBodyBytes, config.RPC.MaxRequestBatchSize = 8<<20, 100
	// A broadcast keeps its connection until its block, and five sixths of them may wait.
	config.RPC.MaxOpenConnections = 10_000
	return config
}
