package comet

import "example.org/changeover/internal/compat/internal/private"

// ExecutorOf returns what executes the blocks that consensus decides, and publishes their events.
func ExecutorOf(consensus *Consensus) (*BlockExecutor, error) {
	executor, err := private.Field[*BlockExecutor](consensus, "blockExec")
	if err != nil {
		return nil, err
	}
	return *executor, nil
}

// EvidencePoolOf returns where that executor keeps the pool that it asks about each block. Block sync shares it.
func EvidencePoolOf(consensus *Consensus) (*EvidencePool, error) {
	return private.Field[EvidencePool](consensus, "blockExec", "evpool")
}
