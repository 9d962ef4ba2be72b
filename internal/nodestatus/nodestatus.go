// Package nodestatus is what a node says of itself over its RPC, for the node that says it and the
// tools that ask.
package nodestatus

import (
	"context"
	"errors"

	"example.org/changeover/internal/admit"
)

// Route is the RPC route that returns a Status.
const Route = "changeover_node"

// Stage is how far a node is from being of use.
type Stage string

// The stages, in the order in which a new node goes through them.
const (
	Joining        Stage = "joining"         // it has no state yet
	CatchingUp     Stage = "catching_up"     // it is not at the tip, or cannot tell
	FillingArchive Stage = "filling_archive" // it is at the tip, but lacks old headers
	Uncounted      Stage = "uncounted"       // it is fit to validate, but the chain wants its heartbeat and has none
	Ready          Stage = "ready"
)

// Status is what a node says of itself. As everywhere in the RPC, integers travel as strings.
type Status struct {
	Stage  Stage `json:"stage"`
	Height int64 `json:"height"`
	// Vouched is the last block whose state and results the node serves: that one, or the one before.
	Vouched int64 `json:"vouched"`
	// Stalled is set while validators with a third of the power say that they have helped to decide no block after Height, though one is late.
	// One liar among them could make that false, so the node does not call its state the latest on their word.
	Stalled bool `json:"stalled"`
	// The bytes of state that this process has fetched, has to fetch in all, and has served.
	StateBytesFetched int64 `json:"state_bytes_fetched"`
	StateBytesTotal   int64 `json:"state_bytes_total"`
	StateBytesServed  int64 `json:"state_bytes_served"`
	// AnyOrder is set if a broadcast that comes ahead of its account's earlier ones waits for them, and is not refused.
	AnyOrder bool `json:"any_order"`
	// MayLeave is set once the chain needs nothing more of this validator.
	MayLeave bool `json:"may_leave"`
	// Uncounted says why the chain does not count this node's key as ready, while it is counting.
	Uncounted string `json:"uncounted"`
	// Signing says whether the signing guard is withholding signatures, and why.
	Signing Signing `json:"signing"`
}

// Signing says whether the signing guard is withholding signatures, and why.
type Signing struct {
	// Cause is a word, such as no_quorum, while signatures are withheld or a stall waits for calls that peers do not heed, and otherwise empty. Reason says it in words.
	Cause  string `json:"cause"`
	Reason string `json:"reason"`
	// PresentPower is that of the validators who have shown, since this node's start, that they are at its height.
	PresentPower int64 `json:"present_power"`
	TotalPower   int64 `json:"total_power"`
	// Override is the position that an operator would name to make the key sign after it. It is empty if none would be taken.
	Override string `json:"override"`
	// Standby is set while another node holds the key's lease, and is seen to be at work.
	Standby bool `json:"standby,omitempty"`
}

// ErrCannotSign is the reason of a node that has the right to sign, and whose signer or disk fails it.
var ErrCannotSign = errors.New("the node cannot sign")

// Fetch asks the node whose RPC is at address, a URL or host:port.
func Fetch(ctx context.Context, address string) (Status, error) {
	var status Status
	client, err := admit.DialPlain(address)
	if err != nil {
		return status, err
	}
	_, err = client.Call(ctx, Route, map[string]any{}, &status)
	return status, err
}
