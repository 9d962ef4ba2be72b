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
