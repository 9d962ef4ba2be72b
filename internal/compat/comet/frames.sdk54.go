//go:build ignore

package comet

import "github.com/cometbft/cometbft/p2p"

// BatchFrames has nothing to do: this release reads and writes a connection's frames many at a time.
func BatchFrames(p2p.Peer) bool { return true }
