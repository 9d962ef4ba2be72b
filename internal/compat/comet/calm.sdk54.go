//go:build ignore

package comet

// Calm has nothing to do: this release's reactor copies the round's state only when that changes.
func Calm(*ConsensusReactor, *Consensus) error { return nil }
