// Package watcher is a stand-alone CometBFT light client. It sleeps for seeded intervals, then
// verifies its way to the tip through the chain's public endpoint, and records what it accepts.
package watcher

import "time"

// Config describes one watcher.
type Config struct {
	Name      string `json:"name"` // also sets its intervals apart from other watchers'
	RecordDir string `json:"record_dir"`
	Seed      uint64 `json:"seed"`
	Watchers  int    `json:"watchers"` // in the whole run

	ChainID string `json:"chain_id"`
	RPC     string `json:"rpc"` // host:port of the chain's gateway
	// A watcher trusts the first header that it gets, so start watchers before the plan.
	TrustingPeriod time.Duration `json:"trusting_period"`
	TrustLevel     string        `json:"trust_level"` // such as "1/3"
	// MaxSleep bounds the intervals; zero means a minute.
	MaxSleep time.Duration `json:"max_sleep"`
}
