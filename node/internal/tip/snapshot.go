package tip

import (
	"errors"
	"fmt"

	"example.org/changeover/internal/nodestatus"
	"example.org/changeover/node/internal/catchup"
)

// ErrCatchingUp begins every refusal of a node that is not at the tip. Another node may answer.
var ErrCatchingUp = errors.New("catching up")

// Standing is how near the tip a node knows itself to be. Each implies those before it.
type Standing int

// The standings.
const (
	// Behind is also that of a node which knows nothing yet.
	Behind Standing = iota
	// Level says that nothing shows the node to be behind. It may yet be cut off together with its peers.
	Level
	// Following says that it has also kept up since it started. That stays true in a stall, and is enough
	// for what says nothing of the latest state: taking a transaction, or sending a heartbeat.
	Following
	// Current says that it may speak of the latest state.
	Current
)

// Snapshot is where the chain is at one moment. It never changes.
type Snapshot struct {
	// Block is the last that the node has committed.
	Block
	// Vouched is the highest block whose state, results and events may be served.
	Vouched  int64
	Standing Standing
	// Late is set once the next block should have come.
	Late bool
	// Overdue is set if the chain may have gone on without this node. From inside, that looks just like a stall.
	Overdue bool
	// Surveyed is set once each of the rpc_servers has answered, or failed to, when asked for the commit of the next block.
	Surveyed bool
	// View is the evidence.
	View catchup.View
}

// Require returns an error that begins with [ErrCatchingUp], unless the node has that standing.
func (s Snapshot) Require(standing Standing) error {
	switch {
	case s.Standing >= standing:
		return nil
	case standing == Current && s.Standing >= Level:
		return fmt.Errorf("%w: %s", ErrCatchingUp, nodestatus.MayHaveStalled(s.Height))
	default:
		return fmt.Errorf("%w: this node is at height %d, and the chain may be further on", ErrCatchingUp, s.Height)
	}
}
